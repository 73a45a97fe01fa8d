// Small pieces that several views share.

import type { ComponentChildren } from "preact";
import type { Column } from "./api/types";

type Parent = { children?: ComponentChildren };

export function Empty({ title, children }: Parent & { title: string }) {
  return (
    <div class="empty">
      <h2>{title}</h2>
      {children && <p>{children}</p>}
    </div>
  );
}

export function Meter({ share, label }: { share: number; label: string }) {
  return (
    <div class="meter" role="progressbar" aria-label={label} title={label} aria-valuemax={1} aria-valuenow={share}>
      <div style={{ "--share": Math.min(share, 1) }} />
    </div>
  );
}

/** One figure of a `dl.stats`. */
export function Stat({
  name,
  note,
  isNotable,
  children,
}: Parent & { name: string; note: string; isNotable?: boolean }) {
  return (
    <div class={isNotable ? "notable" : ""}>
      <dt>{name}</dt>
      <dd>{children}</dd>
      <dd class="quiet">{note}</dd>
    </div>
  );
}

/** Picks the column that a chart draws. */
export function Measures({
  measures,
  chosen,
  onChoose,
}: {
  measures: Column[];
  chosen: string;
  onChoose(name: string): void;
}) {
  return (
    <div class="choices" role="group" aria-label="Column to draw">
      {measures.map(({ name }) => (
        <button aria-pressed={name === chosen} onClick={() => onChoose(name)}>
          {name}
        </button>
      ))}
    </div>
  );
}
