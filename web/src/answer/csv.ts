// An answer as a CSV file, for a spreadsheet.
//
// Invariant: no cell is a formula, and the file itself says if it is an estimate or lacks rows or records.

import type { Column, Value } from "../api/types";
import { isNumeric, type Line, type Sheet, text } from "./sheet";

interface Field {
  name: string;
  of(line: Line): Value | undefined;
  isNumber: boolean;
}

/** What every row of the file says of the answer as a whole. An exact, whole answer has neither. */
type Caveats = { coverage?: number; rows_omitted?: number; skipped_records?: number };

/** The characters that make a spreadsheet read a cell as a formula, with their full-width forms. */
const FORMULA = /^(\s*[=+\-@＝＋－＠]|[\t\r\n])/;

/** `name`, with as many underscores after it as make it unlike all those `taken`. It is then taken too. */
export function freeName(name: string, taken: Set<string>) {
  while (taken.has(name)) name += "_";
  taken.add(name);
  return name;
}

export function toCsv({ columns, lines, inexact, soFar, withheld }: Sheet, caveats: Caveats = {}) {
  const taken = new Set(columns.map(({ name }) => name).filter((name) => !inexact.has(name)));

  function fieldsOf(column: Column): Field[] {
    const { name } = column;
    const own: Field = { name, of: ({ row }) => row[name], isNumber: isNumeric(column) };
    const marked = (mark: string, of = own.of) => ({ ...own, name: freeName(`${name}_${mark}`, taken), of });
    if (!inexact.has(name)) return [own];
    if (withheld?.includes(name)) return [marked("withheld")];
    if (soFar?.includes(name)) return [marked("so_far")];
    return [
      marked("estimate"),
      marked("low", ({ intervals }) => intervals?.[name]?.[0]),
      marked("high", ({ intervals }) => intervals?.[name]?.[1]),
    ];
  }

  const fields = columns.flatMap(fieldsOf);
  for (const [name, value] of Object.entries(caveats))
    if (value !== undefined) fields.push({ name: freeName(name, taken), of: () => value, isNumber: true });
  const header = fields.map(({ name }) => cell(name, false));
  const records = lines.map((line) => fields.map(({ of, isNumber }) => cell(of(line), isNumber)));
  // Readers skip a blank line.
  return [header, ...records].map((record) => (record.join(",") || '""') + "\r\n").join("");
}

/** An apostrophe keeps text from being a formula. Semicolons and tabs are quoted, since some spreadsheets split there. */
function cell(value: Value | undefined, isNumber: boolean) {
  const written = !isNumber && FORMULA.test(text(value)) ? `'${text(value)}` : text(value);
  return value === "" || /[",;\t\r\n]/.test(written) ? `"${written.replaceAll('"', '""')}"` : written;
}

export function download(name: string, csv: string) {
  const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
