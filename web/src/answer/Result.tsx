// A batch job's newest answer: its charts, its rows, and what a reader must know about them.

import { useMemo, useState } from "preact/hooks";
import type { Answer, Column, Row } from "../api/types";
import { counted, grouped, percent, percentRoundedUp } from "../figures";
import { Empty, Measures } from "../parts";
import type { Watch } from "../watch";
import { Bars, Convergence, lineLike } from "./charts";
import { download, toCsv } from "./csv";
import { withLocalTimes } from "./localTimes";
import { Grid } from "./Grid";
import { aggregatedIn, estimatedIn, nameOf, roles, type Sort, sorted } from "./sheet";
import { timeAxisOf, TimeLines } from "./TimeLines";

export function Result({ watch, answer, columns }: { watch: Watch; answer: Answer; columns: Column[] }) {
  const [sort, setSort] = useState<Sort>(null);
  const [picked, setPicked] = useState<{ row: Row; place: number } | null>(null);
  const [wanted, setWanted] = useState("");
  const [history, isExact] = [watch.history.value, answer.type === "final"];
  const sheet = useMemo(() => {
    const lines = answer.rows.map((row, place) => ({
      row,
      intervals: answer.intervals?.[place] ?? Object.create(null),
    }));
    const { so_far: soFar, withheld } = answer;
    const aggregated = aggregatedIn(columns, watch.started.value!.keys);
    return { columns, lines: sorted(lines, columns, sort), aggregated, inexact: estimatedIn(answer), soFar, withheld };
  }, [answer, sort]);
  const { keys, measures } = roles(columns, sheet.aggregated);

  if (watch.isChange && answer.type === "stopped")
    return <Empty title="Nothing was changed">The statement was cancelled before it made or replaced anything.</Empty>;
  if (answer.output)
    return (
      <Empty title={`${counted(answer.row_count, "row")} written`}>
        They are in {answer.output}. {caveats(answer).join(" ")}
      </Empty>
    );
  if (isExact && sheet.lines.length < answer.row_count)
    return (
      <Empty title={`${counted(answer.row_count, "row")}, too many to show here`}>
        The query has finished. Add a LIMIT, or fetch the rows with{" "}
        <code>firstlight watch {watch.started.value!.job} --format csv</code>. {caveats(answer).join(" ")}
      </Empty>
    );
  if (sheet.lines.length === 0) {
    if (isExact) {
      const matched = caveats(answer).length > 0 ? "nothing that it read matched" : "nothing matched";
      return (
        <Empty title="No rows">
          The query ran to its end, and {matched}. {caveats(answer).join(" ")}
        </Empty>
      );
    }
    return (
      <Empty title="No rows so far">
        Nothing in the {percent(answer.coverage)} that was read has matched. The rest still might.{" "}
        {[...basisNote(answer), ...undecidedNote(answer), ...caveats(answer)].join(" ")}
      </Empty>
    );
  }

  // A row that was picked is followed as it moves, from one refresh or order to the next.
  const same =
    picked && (sheet.lines[picked.place]?.row === picked.row ? picked.row : lineLike(picked.row, keys, answer).row);
  const chosen = same ? sheet.lines.findIndex(({ row }) => row === same) : 0;
  const bounded = measures.findLast(({ name }) => history.some(({ intervals }) => intervals?.[0]?.[name]));
  const measure = (measures.find(({ name }) => name === wanted) ?? bounded ?? measures.at(-1))?.name;
  const drawn = { lines: sheet.lines, chosen, keys, history, isExact };
  const axis = timeAxisOf(keys, sheet.lines);
  const choose = (place: number) => setPicked({ row: sheet.lines[place]!.row, place });

  function save() {
    const kind = isExact
      ? answer.warnings?.length
        ? "exact-with-warnings"
        : "exact"
      : `estimate-${percent(answer.coverage).replace(/[<%]/g, "")}-percent`;
    const coverage = isExact ? undefined : answer.coverage;
    const rows_omitted = answer.row_count - answer.rows.length || undefined;
    const skipped_records = answer.skipped_records || undefined;
    const started = watch.started.value!;
    const lines = withLocalTimes(sheet.lines, started);
    download(`${started.job}-${kind}.csv`, toCsv({ ...sheet, lines }, { coverage, rows_omitted, skipped_records }));
  }

  return (
    <>
      {measure && (
        <div class="figures">
          <figure>
            <figcaption>
              <Measures measures={measures} chosen={measure} onChoose={setWanted} />
              {!isExact && sheet.lines.some(({ intervals }) => intervals?.[measure]) && (
                <span class="legend">
                  <i class={axis ? "band" : "whisker"} /> 95% interval{" "}
                  {!axis && (
                    <>
                      <i class="ghost" /> at first
                    </>
                  )}
                </span>
              )}
            </figcaption>
            {axis ? (
              <TimeLines
                {...drawn}
                measure={measure}
                axis={axis}
                isPicked={!!same}
                onChoose={(place) => (same && place === chosen ? setPicked(null) : choose(place))}
              />
            ) : (
              <Bars {...drawn} measure={measure} />
            )}
          </figure>
          <figure>
            <figcaption>
              <h3>Convergence</h3>
              <span class="legend">
                {[nameOf(sheet.lines[chosen]!.row, keys), measure].filter(Boolean).join(" · ")}
              </span>
            </figcaption>
            <Convergence {...drawn} measure={measure} />
          </figure>
        </div>
      )}
      <Grid sheet={sheet} sort={sort} onSort={setSort} chosen={chosen} onChoose={choose} />
      <footer>
        <ul class="notes">
          {notes(answer).map((note) => (
            <li>{note}</li>
          ))}
        </ul>
        <button onClick={save}>Download CSV</button>
      </footer>
    </>
  );
}

/** What an estimate rests on, and what it could lack, in the command line's words. */
function basisNote({ basis, coverage, unseen }: Answer) {
  if (!basis || coverage === 0) return [];
  if (basis === "blocks") return ["Based on whole blocks: anything confined to a few blocks could be missed."];
  if (!unseen) return ["Based on random rows."];
  return [
    `Based on random rows: a group with up to ${percentRoundedUp(unseen)} of the matching rows could be missing.`,
  ];
}

function undecidedNote({ undecided }: Answer) {
  if (!undecided) return [];
  const groups = undecided === 1 ? "1 group that is" : `${undecided} groups that are`;
  return [`${groups} not shown could still be in the exact answer.`];
}

/** The records that an answer skipped, and its warnings. */
function caveats({ skipped_records, warnings }: Answer) {
  const skipped = skipped_records ? [`${counted(skipped_records, "bad record")} skipped.`] : [];
  return [...skipped, ...(warnings ?? []).map((warning) => `Warning: ${warning}`)];
}

const STOPPING_RULE =
  "The bound is a share of each value. A rate p is judged against √(p(1−p)) instead, so ±5% allows 0.03 ± 0.009. " +
  "Groups with under 0.1% of the rows may be looser.";

function notes(answer: Answer) {
  const { type, rows, row_count, no_interval, so_far, withheld } = answer;
  const count =
    rows.length < row_count
      ? `The first ${grouped(rows.length)} of ${counted(row_count, "row")}`
      : counted(row_count, "row");
  if (type === "final") return [`${count}.`, ...caveats(answer)];
  const mark = (column: string) =>
    withheld?.includes(column) ? "Withheld" : so_far?.includes(column) ? "Only so far" : "± ?";
  const reasons = Object.entries(no_interval ?? {}).map(([column, why]) => `${mark(column)} in ${column}: ${why}`);
  const partial = rows.length < row_count ? "; only those are sorted and saved" : "";
  return [
    `${count} so far${partial}. ± is a 95% interval: it misses the exact value about one time in twenty.`,
    ...(answer.reason === "until_error" ? [STOPPING_RULE] : []),
    ...basisNote(answer),
    ...undecidedNote(answer),
    ...reasons,
    ...caveats(answer),
  ];
}
