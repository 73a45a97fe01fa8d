// The order of each SQL type's values, as the API writes them.
//
// Invariant: values sort as `ORDER BY` would sort them, and not as their text does.

import type { Row, Value } from "../api/types";

type Compare = (a: any, b: any) => number;

/** As in SQL's comparisons, a month is 30 days. */
const UNIT_SECONDS = { year: 360 * 86_400, mon: 30 * 86_400, day: 86_400, hour: 3_600, min: 60, sec: 1 };

export const isNumericType = (type: string) =>
  /^(U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?( UNSIGNED)?|(DECIMAL|DOUBLE|FLOAT|REAL)[^[]*)$/i.test(type);

/**
 * One way to read a type within a column's type: where it ends, and the order of its values. The names of fields are not
 * quoted and may hold any text, so there may be several. The right one fits the values, and lets the rest be read.
 */
type Reading = { end: number; order: Compare };

const STRUCT = "STRUCT(";
const SCALAR = /^(?!STRUCT\()[A-Z]+(\(\d+,-?\d+\)| UNSIGNED| WITH TIME ZONE)?/;

/** Compares two of a column's `values`, neither of which is NULL. */
export function orderOf(type: string, values: Value[]): Compare {
  for (const { end, order } of readType(type, 0, values)) if (end === type.length) return order;
  return compare;
}

function* readType(text: string, start: number, values: Value[]): Generator<Reading> {
  const scalar = SCALAR.exec(text.slice(start))?.[0];
  if (scalar) yield withLists(text, { end: start + scalar.length, order: orderOfScalar(scalar) });
  if (!text.startsWith(STRUCT, start)) return;
  const structs = (values as unknown[]).flat(Infinity).filter((it) => it && typeof it === "object") as Row[];
  const names = [...new Set(structs.flatMap(Object.keys))];

  /** Reads the rest of the struct, which must have each of the `unread` names once. */
  function* readFields(from: number, unread: string[]): Generator<Reading> {
    for (const name of unread.filter((it) => text.startsWith(`${it} `, from))) {
      const [inner, others] = [structs.map((it) => it[name] ?? null), unread.filter((it) => it !== name)];
      for (const field of readType(text, from + name.length + 1, inner)) {
        const byValue = nullsLast(field.order);
        const byField: Compare = (a, b) => byValue(a[name], b[name]);
        if (text[field.end] === ")" && others.length === 0) yield { end: field.end + 1, order: byField };
        if (!text.startsWith(", ", field.end)) continue;
        for (const { end, order } of readFields(field.end + 2, others))
          yield { end, order: (a, b) => byField(a, b) || order(a, b) };
      }
    }
  }

  const first = start + STRUCT.length;
  for (const reading of names.length > 0 ? readFields(first, names) : skipFields(text, first)) {
    const whole = withLists(text, reading);
    if (values.every((it) => isInLists(it, (whole.end - reading.end) / "[]".length))) yield whole;
  }
}

const isInLists = (value: Value, depth: number): boolean =>
  Array.isArray(value) ? depth > 0 && value.every((it) => isInLists(it, depth - 1)) : value === null || depth === 0;

/** Finds where a struct may end if no value shows its fields, trying shorter names first. It has nothing to order. */
function* skipFields(text: string, start: number, depth = 1, tried = new Set<string>()): Generator<Reading> {
  function* afterType(typeEnd: number, depth: number): Generator<Reading> {
    const { end } = withLists(text, { end: typeEnd, order: compare });
    if (text.startsWith(", ", end)) yield* skipFields(text, end + 2, depth, tried);
    else if (text[end] === ")") yield* depth > 1 ? afterType(end + 1, depth - 1) : [{ end: end + 1, order: () => 0 }];
  }
  if (text[start] === ")" && text[start - 1] === "(") yield* afterType(start, depth);
  for (let space = text.indexOf(" ", start); space >= 0; space = text.indexOf(" ", space + 1)) {
    if (tried.has(`${space} ${depth}`)) return;
    tried.add(`${space} ${depth}`);
    const scalar = SCALAR.exec(text.slice(space + 1))?.[0];
    if (scalar) yield* afterType(space + 1 + scalar.length, depth);
    else if (text.startsWith(STRUCT, space + 1)) yield* skipFields(text, space + 1 + STRUCT.length, depth + 1, tried);
  }
}

/** Extends a reading over each `[]` that follows it. */
function withLists(text: string, reading: Reading): Reading {
  if (!text.startsWith("[]", reading.end)) return reading;
  const item = nullsLast(reading.order);
  const order = (a: Value[], b: Value[]) =>
    a.slice(0, b.length).reduce((order: number, it, place) => order || item(it, b[place]), 0) || a.length - b.length;
  return withLists(text, { end: reading.end + 2, order });
}

function orderOfScalar(type: string): Compare {
  if (isNumericType(type)) return compareNumbers;
  if (type === "INTERVAL") return (a, b) => compare(nanoseconds(a), nanoseconds(b));
  if (/^(DATE|TIMESTAMP)/.test(type)) return (a, b) => parseInt(a) - parseInt(b) || compare(afterYear(a), afterYear(b));
  return type === "VARCHAR" ? compareText : compare;
}

const compare: Compare = (a, b) => (a < b ? -1 : Number(a > b));

/** Text sorts by its code points. JavaScript's own order is that of UTF-16, which puts an emoji before U+E000. */
function compareText(a: string, b: string) {
  let place = 0;
  while (place < a.length && a[place] === b[place]) place++;
  return (a.codePointAt(place) ?? -1) - (b.codePointAt(place) ?? -1);
}

const nullsLast =
  (compare: Compare): Compare =>
  (a, b) =>
    a == null || b == null ? Number(a == null) - Number(b == null) : compare(a, b);

/** A time's text sorts rightly without its year, which may have a sign or a fifth digit, and without its `Z`. */
const afterYear = (time: string) => time.replace(/^[+-]?\d+|Z$/g, "");

function compareNumbers(a: Value | bigint, b: Value | bigint) {
  const difference = Number(a) - Number(b);
  if (Number.isNaN(difference)) return Number(a === "NaN") - Number(b === "NaN");
  if (difference !== 0 || typeof a === "number" || typeof b === "number") return difference;
  // These are equal as floats, so compare their digits. One column's decimals all have the same scale.
  return compare(BigInt(String(a).replace(".", "")), BigInt(String(b).replace(".", "")));
}

/** The length of `-2 days -03:04:05.6`, or of `1 years 2 mons 3 days 4 hours 5 mins 6.7 secs`. */
function nanoseconds(interval: string) {
  const spelled = interval.replace(/(-?)(\d+):(\d+):([\d.]+)/, "$1$2 hours $1$3 mins $1$4 secs");
  let total = 0n;
  for (const [, whole, fraction = "", unit] of spelled.matchAll(/(-?\d+)(?:\.(\d+))? (year|mon|day|hour|min|sec)/g)) {
    const billionths = BigInt(whole + fraction.padEnd(9, "0"));
    total += billionths * BigInt(UNIT_SECONDS[unit as keyof typeof UNIT_SECONDS]);
  }
  return total;
}
