// A hook that polls an API path for as long as its component is mounted.

import { useEffect, useState } from "preact/hooks";
import { get, repeat } from "./cluster";

/**
 * Both `data` and `error` are undefined until the first reply. Polling stops once `isLast` returns true. It starts again at
 * once when `version` changes.
 */
export function usePolled<T>(path: string, periodMs: number, isLast?: (data: T) => boolean, version?: unknown) {
  const [state, setState] = useState<{ data?: T; error?: string }>({});
  useEffect(() => {
    const shown = new AbortController();
    repeat(periodMs, shown.signal, async () => {
      const data = await get<T>(path, shown.signal);
      setState({ data });
      return !isLast?.(data);
    }).catch((refusal) => setState({ error: refusal.message }));
    return () => shown.abort();
  }, [path, version]);
  return state;
}
