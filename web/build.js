// Bundles src/ into dist/, which is committed so that building the binary needs no Node. `--check` only compares.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { gunzipSync, gzipSync } from "node:zlib";
import { build } from "esbuild";

const { outputFiles, metafile } = await build({
  entryPoints: [
    { in: "src/app.tsx", out: "app" },
    { in: "src/style/app.css", out: "app" },
  ],
  outdir: "dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: ["chrome123", "firefox120", "safari17.5"],
  metafile: true,
  write: false,
});

// The libraries' licences ask to travel with their code.
const bundled = Object.keys(metafile.outputs["dist/app.js"].inputs);
const libraries = new Set(bundled.flatMap((path) => path.match(/^node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
const licences = [...libraries].sort().map((folder) => {
  const file = readdirSync(folder).find((name) => /^licen[cs]e/i.test(name));
  return `/*! ${folder}\n${readFileSync(`${folder}/${file}`, "utf8")}*/\n`;
});

for (const { path, text } of outputFiles) {
  const file = `dist/${basename(path)}.gz`;
  const wanted = text + (path.endsWith(".js") ? licences.join("") : "");
  // Two versions of zlib may pack the same text differently, and that is no reason for a new commit.
  if (gunzipSync(readFileSync(file)).toString() === wanted) continue;
  if (process.argv.includes("--check")) {
    console.error(`web/${file} is not what web/src builds; run \`make web\`, and commit it`);
    process.exit(1);
  }
  writeFileSync(file, gzipSync(wanted, { level: 9 }));
}
