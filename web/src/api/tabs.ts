// Which of a browser's tabs may hold a connection open.
//
// Invariant: at most three do, those that were used last. A browser makes only six connections to a node for all its
// tabs, and a seventh request waits without end. Web Locks would not do, since plain HTTP has none.

const HOLDERS_MAX = 3;

const channel = new BroadcastChannel("connections");
const self = Math.random();
/** The tabs that have claimed a connection since this one did. */
const newer = new Set<number>();
channel.onmessage = ({ data }) => newer.add(data);

export const mayHoldConnection = () => newer.size < HOLDERS_MAX;

export function claimConnection() {
  newer.clear();
  channel.postMessage(self);
}
