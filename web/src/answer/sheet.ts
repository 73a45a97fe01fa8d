// An answer's rows as the table, the charts and the CSV file all see them.
//
// Invariant: a value becomes a float only to be drawn or rounded. What is exact, sorted or saved keeps every digit.

import type { Answer, Column, Intervals, Row, Value } from "../api/types";
import { isNumericType, orderOf } from "./order";

export type Line = { row: Row; intervals?: Intervals };
export type Sort = { column: string; isDescending: boolean } | null;

export interface Sheet {
  columns: Column[];
  lines: Line[];
  /** The columns that are computed from aggregates. */
  aggregated?: Set<string>;
  /** The columns whose values are still to change. It is empty for an exact answer. */
  inexact: Set<string>;
  /** Those of them that are not estimates, but only values over the input read so far. */
  soFar?: string[];
  /** Those of them that have no value yet, because it would mislead. */
  withheld?: string[];
}

export const isInteger = (column: Column) => /^U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?( UNSIGNED)?$/i.test(column.type);
export const isTime = (column: Column) => /^(DATE|TIMESTAMP( WITH TIME ZONE)?)$/.test(column.type);
export const isNumeric = (column: Column) => isNumericType(column.type);

export const text = (value: Value | undefined) =>
  typeof value === "object" && value ? asJson(value) : String(value ?? "");

/** Like `JSON.stringify`, which refuses a `bigint`. */
function asJson(value: unknown): string {
  if (typeof value === "bigint") return String(value);
  if (typeof value !== "object" || !value) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(asJson).join(",")}]`;
  const members = Object.entries(value).map(([name, member]) => `${JSON.stringify(name)}:${asJson(member)}`);
  return `{${members.join(",")}}`;
}

/** A value as a label. Timestamps, which are all in UTC, are shown without their `T` and `Z`. */
export const label = (value: Value | undefined) =>
  text(value ?? "NULL").replace(/^(\d{4}-\d\d-\d\d)T([\d:.]+)Z$/, "$1 $2");

/** The columns that an answer estimates, as opposed to those that say which group a row is. */
export function estimatedIn({ type, intervals, no_interval }: Answer) {
  const names = new Set(Object.keys(no_interval ?? {}));
  for (const ofRow of intervals ?? []) for (const name in ofRow) names.add(name);
  return type === "final" ? new Set<string>() : names;
}

/** The columns that are computed from aggregates, given the names of the others. A job may not have named those. */
export const aggregatedIn = (columns: Column[], keys?: string[]) =>
  new Set(columns.map(({ name }) => name).filter((name) => keys && !keys.includes(name)));

/** Splits columns into keys and measures. With no aggregate to tell them apart, their types decide. */
export function roles(columns: Column[], aggregated: Set<string>) {
  const numeric = columns.filter(isNumeric);
  const guessed = numeric.length === columns.length && columns.length > 1 ? numeric.slice(1) : numeric;
  const measures = aggregated.size > 0 ? numeric.filter(({ name }) => aggregated.has(name)) : guessed;
  return { measures, keys: columns.filter((column) => !measures.includes(column) && !aggregated.has(column.name)) };
}

export const nameOf = (row: Row, keys: Column[]) =>
  keys.map(({ name }) => label(row[name]).replace(/ 00:00:00$/, "")).join(" · ");

/** Sorts rows by one column. NULLs come last in both directions. */
export function sorted(lines: Line[], columns: Column[], sort: Sort) {
  const column = columns.find(({ name }) => name === sort?.column);
  if (!column) return lines;
  const values = lines.map(({ row }) => row[column.name] ?? null);
  const [compare, sign] = [orderOf(column.type, values), sort!.isDescending ? -1 : 1];
  return lines.toSorted((one, other) => {
    const [a, b] = [one.row[column.name] ?? null, other.row[column.name] ?? null];
    return a === null || b === null ? Number(a === null) - Number(b === null) : sign * compare(a, b);
  });
}
