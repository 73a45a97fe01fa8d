// A reply that is kept fresh for as long as a component shows it.

import { useEffect, useState } from "preact/hooks";
import { get, repeat } from "./cluster";

/** Neither `data` nor `error` is there until the first reply. It asks no more once `isLast` says so. */
export function usePolled<T>(path: string, periodMs: number, isLast?: (data: T) => boolean) {
  const [state, setState] = useState<{ data?: T; error?: string }>({});
  useEffect(() => {
    const shown = new AbortController();
    repeat(periodMs, shown.signal, async () => {
      const data = await get<T>(path, shown.signal);
      setState({ data });
      return !isLast?.(data);
    }).catch((refusal) => setState({ error: refusal.message }));
    return () => shown.abort();
  }, [path]);
  return state;
}
