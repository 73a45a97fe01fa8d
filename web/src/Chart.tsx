// A drawing by Observable Plot that fills its box.

import { plot, type PlotOptions } from "@observablehq/plot";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";

export function Chart({ label, options }: { label: string; options: (width: number) => PlotOptions }) {
  const box = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
  useEffect(() => {
    const observer = new ResizeObserver(([entry]) => setWidth(entry!.contentRect.width));
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);
  useLayoutEffect(() => {
    if (width === 0) return;
    const drawing = plot({
      width,
      height: box.current!.clientHeight,
      marginLeft: 52,
      marginTop: 12,
      ...options(width),
    });
    // The content security policy allows no inline style. `charts.css` stands in for it.
    drawing.querySelector("style")?.remove();
    box.current!.replaceChildren(drawing);
  });
  return <div class="chart" ref={box} role="img" aria-label={label} />;
}

const tick = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 6 });

/** An axis of amounts. */
export const AMOUNTS = { label: null, grid: true, nice: true, ticks: 5, tickSize: 0, tickFormat: tick.format };
