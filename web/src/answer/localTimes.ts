// Removes the `Z` that JSON gives a `TIMESTAMP`. In a query that has a time zone, it would state another instant.

import type { Row, Started, TimeShape, Value } from "../api/types";
import type { Line } from "./sheet";

/** A string in a map is quoted if it has a bracket, or anything else that could end it. */
const SCALAR = /'(?:[^']|'')*'|.*?(?=, |: |[\]}]|$)/sy;

export function withLocalTimes(lines: Line[], { local_times = {} }: Started): Line[] {
  const members = Object.entries(local_times);
  return lines.map((line) => ({ ...line, row: unmarked(line.row, { struct: members }) as Row }));
}

function unmarked(value: unknown, shape: TimeShape): unknown {
  if (value == null || shape === "other") return value;
  if (shape === "local") return (value as string).replace(/Z$/, "");
  if ("list" in shape) return (value as Value[]).map((item) => unmarked(item, shape.list));
  if ("map" in shape) return unmarkedMap(value as string, shape);
  const members = shape.struct.map(([name, member]) => [name, unmarked((value as Row)[name], member)]);
  return { ...(value as Row), ...Object.fromEntries(members) };
}

/** A map is sent as text, like `{1: [a, 'b, c']}`. */
function unmarkedMap(text: string, whole: TimeShape) {
  let [copied, at] = ["", 0];

  function copy(syntax: string) {
    if (!text.startsWith(syntax, at)) return false;
    [copied, at] = [copied + syntax, at + syntax.length];
    return true;
  }

  function copyScalar(isLocal: boolean) {
    SCALAR.lastIndex = at;
    const scalar = SCALAR.exec(text)![0];
    [copied, at] = [copied + (isLocal ? scalar.replace(/Z$/, "") : scalar), at + scalar.length];
  }

  function copyValue(shape: TimeShape) {
    if (typeof shape === "string" || !copy("list" in shape ? "[" : "{")) return copyScalar(shape === "local");
    if ("struct" in shape) {
      for (const [name, member] of shape.struct) {
        copy(`${name}: `);
        copyValue(member);
        copy(", ");
      }
    } else {
      do {
        copyValue("list" in shape ? shape.list : shape.map[0]!);
        if ("map" in shape && copy(": ")) copyValue(shape.map[1]!);
      } while (copy(", "));
    }
    copy("list" in shape ? "]" : "}");
  }

  copyValue(whole);
  return copied + text.slice(at);
}
