// Saves a file from this computer as a table of the user's.

import { useRef, useState } from "preact/hooks";
import { send } from "../api/cluster";
import type { Table } from "../api/types";

const UPLOAD_BYTES_MAX = 32 << 20;
/** A large file on a slow link takes minutes, and a node gives up on it after two. */
const TIMEOUT_MS = 130_000;

export function UploadButton({ tables, onUpload }: { tables: Table[]; onUpload(): void }) {
  const chooser = useRef<HTMLInputElement>(null);
  const [news, setNews] = useState("");

  async function upload(file: File) {
    const name = tableName(file.name);
    if (file.size > UPLOAD_BYTES_MAX)
      return setNews("An upload may have 32 MiB. An administrator can add a larger file.");
    if (tables.some((table) => table.name === name && table.saved) && !confirm(`Replace the table ${name}?`)) return;
    setNews(`Uploading ${name}…`);
    const body = JSON.stringify({ file_name: file.name, content: await inBase64(file) });
    const request = { method: "PUT", body, signal: new AbortController().signal, timeoutMs: TIMEOUT_MS };
    await send(`tables/${name}/file`, request, (response) => response.json());
    setNews(`Saved as ${name}.`);
    onUpload();
  }

  function onChange({ currentTarget }: { currentTarget: HTMLInputElement }) {
    const file = currentTarget.files?.[0];
    if (file) upload(file).catch((refusal) => setNews(refusal.message));
    currentTarget.value = "";
  }

  return (
    <>
      <input ref={chooser} type="file" hidden accept=".csv,.tsv,.json,.jsonl,.parquet" onChange={onChange} />
      <button class="plain" onClick={() => chooser.current!.click()}>
        Upload a table…
      </button>
      {news && <p class="quiet">{news}</p>}
    </>
  );
}

/** `Q3 targets.csv` becomes `q3_targets`. */
function tableName(fileName: string) {
  const stem = fileName.toLowerCase().replace(/\.[^.]*$/, "");
  return stem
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
