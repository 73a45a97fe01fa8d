// What there is to query, and the queries that were saved.

import { useRef } from "preact/hooks";
import type { Stream, Table } from "../api/types";
import { bytes, compact, utc } from "../figures";
import { SavedList } from "./Saved";

type Props = { tables: Table[]; streams: Stream[]; onColumn(name: string): void; onQuery(sql: string): void };

export function Sidebar({ tables, streams, onColumn, onQuery }: Props) {
  return (
    <aside aria-label="Catalog">
      <SavedList onPick={onQuery} />
      {tables.length > 0 && <h2>Tables</h2>}
      {tables.map((table) => (
        <Entry
          key={table.name}
          {...table}
          isOpen={tables.length <= 3 && !table.name.endsWith("_rejected")}
          size={table.rows === null ? bytes(table.bytes) : `${compact(table.rows)} rows`}
          onPick={onColumn}
        />
      ))}
      {streams.length > 0 && <h2>Streams</h2>}
      {streams.map(({ name, columns }) => (
        <Entry key={name} name={name} columns={columns} isOpen={streams.length <= 1} size="live" onPick={onColumn} />
      ))}
    </aside>
  );
}

type EntryProps = Pick<Table, "name" | "columns" | "source"> & {
  size: string;
  isOpen: boolean;
  onPick(name: string): void;
};

function Entry({ name, columns, source, size, isOpen, onPick }: EntryProps) {
  return (
    <details open={useRef(isOpen).current}>
      <summary>
        <b>{name}</b> <span class="quiet">{source?.error ? "unreadable" : size}</span>
      </summary>
      {(source?.error || source?.as_of) && <p class="quiet">{source.error ?? `as of ${utc(source.as_of!)}`}</p>}
      {columns.map((column) => (
        <button onClick={() => onPick(column.name)}>
          <span>{column.name}</span> <span class="quiet">{column.type.toLowerCase()}</span>
        </button>
      ))}
    </details>
  );
}
