// Saves a file from this computer as a table of the user's.

import { useRef, useState } from "preact/hooks";
import { get, holder, randomKey, send } from "../api/cluster";
import type { Table } from "../api/types";
import { counted } from "../figures";

const UPLOAD_BYTES_MAX = 32 << 20;
/** A large file on a slow link takes minutes, and a node gives up on it after two. */
const TIMEOUT_MS = 130_000;

export function UploadButton({ tables, onUpload }: { tables: Table[]; onUpload(): void }) {
  const chooser = useRef<HTMLInputElement>(null);
  const [news, setNews] = useState({ text: "", isFailure: false });
  const tell = (text: string, isFailure = false) => setNews({ text, isFailure });

  /** The request names the table that its user agreed to replace, so the node refuses to replace any other. */
  async function upload(file: File) {
    const [name, { signal }] = [tableName(file.name), new AbortController()];
    if (file.size > UPLOAD_BYTES_MAX)
      throw new Error("An upload may have 32 MiB. An administrator can add a larger file.");
    tell(`Uploading ${name}…`);
    const { id } = await get<{ id: string | null }>(`names/${name}`, signal);
    const owner = tables.find((table) => table.name === name)?.saved?.owner ?? holder.value!.user;
    const whose = owner === holder.value!.user ? "the" : `${owner}'s`;
    if (id && !confirm(`Replace ${whose} table ${name}?`)) return tell("");
    const body = JSON.stringify({ file_name: file.name, content: await inBase64(file) });
    const request = { method: "PUT", body, headers: { "Idempotency-Key": randomKey() }, signal, timeoutMs: TIMEOUT_MS };
    const table = await send<Table>(`tables/${name}/file?replaces=${id ?? "none"}`, request, (reply) => reply.json());
    const rows = table.rows === null ? "" : ` and ${counted(table.rows, "row")}`;
    tell(`Saved as ${name}. It has ${counted(table.columns.length, "column")}${rows}.`);
    onUpload();
  }

  function onChange({ currentTarget }: { currentTarget: HTMLInputElement }) {
    const file = currentTarget.files?.[0];
    if (file) upload(file).catch(({ message }) => tell(failureOf(file.name, message), true));
    currentTarget.value = "";
  }

  return (
    <>
      <input ref={chooser} type="file" hidden accept=".csv,.tsv,.json,.jsonl,.parquet" onChange={onChange} />
      <button class="plain" onClick={() => chooser.current!.click()}>
        Upload a table…
      </button>
      {news.text && (
        <p class={news.isFailure ? "notice" : "quiet"} role={news.isFailure ? "alert" : undefined}>
          {news.text}
        </p>
      )}
    </>
  );
}

/** A node knows the file as `upload.csv`, and advises the command's options. */
function failureOf(fileName: string, message: string) {
  const options = / --[a-z]/.test(message) ? " (`firstlight table upload` takes such options.)" : "";
  return `${fileName} was not saved: ${message.replace(/\S*\bupload(\.\w+)+/g, () => fileName)}${options}`;
}

/** `Q3 targets.csv` becomes `q3_targets`. A name with no Latin letter is spelled by its letters' code points. */
function tableName(fileName: string) {
  const stem = fileName.toLowerCase().replace(/\.[^.]*$/, "");
  const spelled = /[a-z]/.test(stem) ? stem : stem.replace(/\p{L}/gu, (it) => `u${it.codePointAt(0)!.toString(16)}`);
  return spelled
    .replace(/[^a-z\d_]+/g, "_")
    .replace(/^(?=\d|$)/, "_")
    .slice(0, 63);
}

function inBase64(file: File) {
  return new Promise<string>((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve((reader.result as string).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}
