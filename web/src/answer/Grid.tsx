// A sortable table that draws only the rows in view.
//
// Invariant: a value that can still change is never shown bare. It has a margin, a question mark, or "so far".

import { useMemo, useRef, useState } from "preact/hooks";
import type { Column, Value } from "../api/types";
import { counted, grouped, placesFor, roughly, toPlaces, withMargin } from "../figures";
import { isInteger, isNumeric, isTime, label, type Line, type Sheet, type Sort } from "./sheet";

const ROW_PX = 30;
/** The most rows that are in view at once, however tall the window is. */
const ROWS_IN_VIEW = 28;
const SPARE_ROWS = 8;
/** A column is as wide as the longest value in this many rows. */
const MEASURED_ROWS = 200;
/** The most rows that can be scrolled through, since browsers cannot lay out a taller element. */
const ROWS_MAX = 500_000;

interface Props {
  sheet: Sheet;
  sort: Sort;
  onSort(sort: Sort): void;
  /** The index of the row that the charts follow. */
  chosen?: number;
  onChoose?(place: number): void;
}

export function Grid({ sheet, sort, onSort, chosen, onChoose }: Props) {
  const { columns, lines, inexact, soFar, withheld } = sheet;
  const writers = useMemo(() => columns.map((column) => writerOf(column, sheet)), [lines]);
  const widths = useMemo(() => {
    const measured = lines.slice(0, MEASURED_ROWS);
    return columns.map(({ name }, place) =>
      Math.max(0, ...measured.map(({ row }) => writers[place]!(row[name] ?? null).length)),
    );
  }, [lines]);
  const [scrolledPx, setScrolledPx] = useState(0);
  const box = useRef<HTMLDivElement>(null);
  const count = Math.min(lines.length, ROWS_MAX);
  const first = Math.max(0, Math.min(Math.floor(scrolledPx / ROW_PX), count - ROWS_IN_VIEW) - SPARE_ROWS);
  const shown = lines.slice(first, Math.min(first + ROWS_IN_VIEW + 2 * SPARE_ROWS, count));

  function onKeyDown(event: KeyboardEvent) {
    const page = Math.floor(box.current!.clientHeight / ROW_PX) - 1;
    const steps = {
      ArrowDown: 1,
      ArrowUp: -1,
      PageDown: page,
      PageUp: -page,
      End: count,
      Home: -count,
    };
    const step = steps[event.key as keyof typeof steps];
    if (!step || !onChoose) return;
    event.preventDefault();
    const place = Math.max(0, Math.min((chosen ?? 0) + step, count - 1));
    const lowest = (place + 2) * ROW_PX - box.current!.clientHeight;
    box.current!.scrollTop = Math.max(lowest, Math.min(box.current!.scrollTop, place * ROW_PX));
    onChoose(place);
  }

  /** A column's heading. Clicks sort ascending, then descending, then in the query's own order. */
  function heading(column: Column, place: number) {
    const order = sort?.column !== column.name ? "none" : sort.isDescending ? "descending" : "ascending";
    const next = order === "descending" ? null : { column: column.name, isDescending: order === "ascending" };
    return (
      <th
        aria-sort={order}
        style={{ "--characters": widths[place] }}
        class={`${isNumeric(column) ? "number" : ""} ${inexact.has(column.name) ? "with-margin" : ""}`}
      >
        <button title={column.type} onClick={() => onSort(next)}>
          {column.name}
        </button>
      </th>
    );
  }

  return (
    <>
      <div
        class="grid"
        ref={box}
        tabIndex={0}
        role="region"
        aria-label="Rows"
        style={{ "--row": `${ROW_PX}px`, "--rows": ROWS_IN_VIEW }}
        onKeyDown={onKeyDown}
        onScroll={(event) => setScrolledPx(event.currentTarget.scrollTop)}
      >
        <table aria-rowcount={count + 1}>
          <thead>
            <tr aria-rowindex={1}>{columns.map(heading)}</tr>
          </thead>
          <tbody>
            <tr aria-hidden style={{ height: `${first * ROW_PX}px` }} />
            {shown.map((line, offset) => (
              <tr
                key={first + offset}
                aria-rowindex={first + offset + 2}
                aria-current={first + offset === chosen}
                onClick={() => onChoose?.(first + offset)}
              >
                {columns.map((column, place) => (
                  <Cell
                    line={line}
                    column={column}
                    write={writers[place]!}
                    isInexact={inexact.has(column.name)}
                    isSoFar={soFar?.includes(column.name) ?? false}
                    isWithheld={withheld?.includes(column.name) ?? false}
                  />
                ))}
              </tr>
            ))}
            <tr aria-hidden style={{ height: `${(count - first - shown.length) * ROW_PX}px` }} />
          </tbody>
        </table>
      </div>
      {count < lines.length && (
        <p class="notes">The table stops at {counted(count, "row")}. The CSV file has them all.</p>
      )}
    </>
  );
}

/** How a column's values are written where they have no margin. Only an aggregated float loses digits. */
function writerOf(column: Column, { lines, aggregated }: Sheet): (value: Value) => string {
  const values = () => lines.map(({ row }) => row[column.name]);
  if (isTime(column) && values().every((value) => !value || String(value).endsWith("T00:00:00Z")))
    return (value) => label(value).replace(" 00:00:00", "");
  // Years, ids and other keys read badly with commas.
  const isAmount =
    (!aggregated?.size || aggregated.has(column.name)) && !/((\b|_)(id|year|zip)|code)\)?$/i.test(column.name);
  if (!isNumeric(column) || !isAmount) return label;
  const isRounded = aggregated?.size && !isInteger(column);
  const places = isRounded ? placesFor(values().filter((value) => typeof value === "number")) : 0;
  return (value) => (isRounded && typeof value === "number" ? toPlaces(value, places) : grouped(label(value)));
}

interface CellProps {
  line: Line;
  column: Column;
  write(value: Value): string;
  isInexact: boolean;
  isSoFar: boolean;
  isWithheld: boolean;
}

function Cell({ line, column, write, isInexact, isSoFar, isWithheld }: CellProps) {
  const value = line.row[column.name] ?? null;
  const kind = isNumeric(column) ? "number" : "";
  const plain = write(value);
  if (!isInexact)
    return (
      <td class={`${kind} ${value === null ? "null" : ""}`} title={label(value)}>
        {plain}
      </td>
    );
  if (isWithheld)
    return (
      <td class={`${kind} inexact`} title="Withheld: see below">
        ?
      </td>
    );
  if (isSoFar || !line.intervals)
    return (
      <td class={`${kind} inexact`}>
        {plain} <span class="margin">so far</span>
      </td>
    );
  const interval = line.intervals[column.name];
  if (interval?.every((end) => Number(end) === Number(value)))
    return (
      <td class={`${kind} inexact`}>
        {grouped(label(value))} <span class="margin">± 0</span>
      </td>
    );
  const [figure, margin] = interval
    ? withMargin(Number(value), [Number(interval[0]), Number(interval[1])], isInteger(column))
    : [typeof value === "number" && !isInteger(column) ? roughly(value) : plain, "?"];
  const title = interval
    ? `95% interval: ${interval.map((end) => roughly(Number(end))).join(" to ")}`
    : "No interval: see below";
  return (
    <td class={`${kind} inexact`} title={title}>
      {figure} <span class="margin">± {margin}</span>
    </td>
  );
}
