// What there is to query, and the queries that were saved.

import { useRef } from "preact/hooks";
import type { Stream, Table } from "../api/types";
import { bytes, compact, utc } from "../figures";
import { SavedList } from "./Saved";
import { UploadButton } from "./Upload";

type Props = {
  tables: Table[];
  streams: Stream[];
  onColumn(name: string): void;
  onQuery(sql: string): void;
  onUpload(): void;
};

export function Sidebar({ tables, streams, onColumn, onQuery, onUpload }: Props) {
  return (
    <aside aria-label="Catalog">
      <SavedList onPick={onQuery} />
      {tables.length > 0 && <h2>Tables</h2>}
      {tables.map((table) => (
        <Entry
          key={table.name}
          {...table}
          isOpen={tables.length <= 3 && !table.name.endsWith("_rejected")}
          size={
            table.saved?.view != null
              ? "view"
              : table.rows === null
                ? bytes(table.bytes)
                : `${compact(table.rows)} rows`
          }
          onPick={onColumn}
        />
      ))}
      <UploadButton tables={tables} onUpload={onUpload} />
      {streams.length > 0 && <h2>Streams</h2>}
      {streams.map(({ name, columns }) => (
        <Entry key={name} name={name} columns={columns} isOpen={streams.length <= 1} size="live" onPick={onColumn} />
      ))}
    </aside>
  );
}

type EntryProps = Pick<Table, "name" | "columns" | "source" | "saved"> & {
  size: string;
  isOpen: boolean;
  onPick(name: string): void;
};

function Entry({ name, columns, source, saved, size, isOpen, onPick }: EntryProps) {
  return (
    <details open={useRef(isOpen).current}>
      <summary>
        <b>{name}</b> <span class="quiet">{source?.error ? "unreadable" : size}</span>
      </summary>
      {(source?.error || source?.as_of) && <p class="quiet">{source.error ?? `as of ${utc(source.as_of!)}`}</p>}
      {saved && (
        <p class="quiet" title={saved.view ?? undefined}>
          saved by {saved.owner}
        </p>
      )}
      {columns.map((column) => (
        <button onClick={() => onPick(column.name)}>
          <span>{column.name}</span> <span class="quiet">{column.type.toLowerCase()}</span>
        </button>
      ))}
    </details>
  );
}
