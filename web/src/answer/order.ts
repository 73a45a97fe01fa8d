// The order of each SQL type's values, as the API writes them.
//
// Invariant: values sort as `ORDER BY` would sort them, and not as their text does.

import type { Value } from "../api/types";

type Compare = (a: any, b: any) => number;

/** As in SQL's comparisons, a month is 30 days. */
const UNIT_SECONDS = { year: 360 * 86_400, mon: 30 * 86_400, day: 86_400, hour: 3_600, min: 60, sec: 1 };

export const isNumericType = (type: string) =>
  /^(U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?( UNSIGNED)?|(DECIMAL|DOUBLE|FLOAT|REAL)[^[]*)$/i.test(type);

/** Compares two of a column's `values`, neither of which is NULL. */
export function orderOf(type: string, values: Value[]): Compare {
  // A type does not quote its fields' names, which may hold any text. So they are taken from the values, and numbered.
  const names = [...new Set(values.flatMap(namesIn))].sort((a, b) => b.length - a.length);
  const anyName = names.map((name) => name.replace(/\W/g, "\\$&")).join("|");
  const field = new RegExp(`(?<=STRUCT\\(|, )(?:${anyName}) (?=[A-Z])`, "g");
  const numbered = type.replace(field, (found) => `#${names.indexOf(found.slice(0, -1))} `);
  return orderOfNumbered(numbered, names);
}

function namesIn(value: Value): string[] {
  if (value === null || typeof value !== "object") return [];
  const inner = Object.values(value).flatMap(namesIn);
  return Array.isArray(value) ? inner : [...Object.keys(value), ...inner];
}

function orderOfNumbered(type: string, names: string[]): Compare {
  if (type.endsWith("[]")) {
    const item = nullsLast(orderOfNumbered(type.slice(0, -2), names));
    return (a: Value[], b: Value[]) =>
      a.slice(0, b.length).reduce((order: number, it, place) => order || item(it, b[place]), 0) || a.length - b.length;
  }
  if (type.startsWith("STRUCT(")) {
    const fields = fieldsOf(type.slice("STRUCT(".length, -1)).map(([number, type]) => ({
      name: names[number]!,
      compare: nullsLast(orderOfNumbered(type, names)),
    }));
    return (a, b) => fields.reduce((order, { name, compare }) => order || compare(a[name], b[name]), 0);
  }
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

/** Splits `#0 TYPE, #1 TYPE` at the commas outside parentheses. */
function fieldsOf(list: string): [number, string][] {
  const pieces = [""];
  let depth = 0;
  for (const letter of list) {
    depth += Number(letter === "(") - Number(letter === ")");
    if (letter === "," && depth === 0) pieces.push("");
    else pieces[pieces.length - 1] += letter;
  }
  return pieces.map((piece) => {
    const [, number, type = ""] = /^ ?#(\d+) (.*)$/s.exec(piece) ?? [];
    return [Number(number), type];
  });
}
