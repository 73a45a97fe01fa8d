// Requests to the cluster, through whichever node answers.
//
// Invariant: the token goes only to the page's own origin, and to addresses that a node has listed as members. Every
// request is safe to repeat, so it is tried at one node after another until it succeeds, is refused, or is abandoned.

import { signal } from "@preact/signals";
import type { Holder, Member } from "./types";

const FIRST_TIMEOUT_MS = 3_000;
/** Planning a query can take a while, so each try waits longer than the last. */
const LONGEST_TIMEOUT_MS = 60_000;
const RETRY_PAUSE_MS = 400;
const MEMBERS_PERIOD_MS = 10_000;

/** A reply that asking again would not change. */
export class Refusal extends Error {}

export const holder = signal<Holder | null>(null);
export const signedOutBecause = signal("");
export const members = signal<Member[]>([]);
/** The origin that requests now go to. */
export const node = signal(location.origin);
/** Why requests are failing, once moving to other nodes has not helped. */
export const outage = signal("");

let token = "";
let session = new AbortController();
const origins = new Set([location.origin]);

/** It changes whenever the user signs out, in any tab. A tab's own token is good only while it stays the same. */
const lastSignOut = () => localStorage.getItem("signed-out") ?? "";

/** Signs this tab out if another has signed out since this one signed in. The tab may have been asleep or away. */
export function followOtherTabs() {
  const seen = sessionStorage.getItem("signed-out");
  if (seen === null || seen === lastSignOut()) return;
  sessionStorage.clear();
  endSession();
}

export const storedToken = () => sessionStorage.getItem("token") ?? localStorage.getItem("token");

/** Signs in, or sets `signedOutBecause`. Unless `remember` is set, the token is kept only as long as the tab. */
export async function signIn(candidate: string, remember = false) {
  session.abort();
  session = new AbortController();
  holder.value = null;
  const [{ signal }, signedOut] = [session, lastSignOut()];
  try {
    if (!/^[!-~]+$/.test(candidate)) throw new Refusal("That is not a token: it has spaces or unusual characters.");
    token = candidate;
    const [who] = await Promise.all([get<Holder>("me", signal), learnMembers(signal)]);
    if (who.role === "ingest")
      throw new Refusal("That token can only send records. Ask for one with the analyst role.");
    if (signedOut !== lastSignOut()) return endSession();
    // `remember` saves signing in again in each tab; the gain was not measured, and no journal entry covers it. Off
    // because the token then stays in the browser for its next user. Turn it on only on a computer of one's own.
    (remember ? localStorage : sessionStorage).setItem("token", token);
    sessionStorage.setItem("signed-out", signedOut);
    holder.value = who;
    void repeat(MEMBERS_PERIOD_MS, signal, () => learnMembers(signal));
  } catch (error) {
    if (!signal.aborted) signOut((error as Error).message);
  }
}

export function signOutOfEveryTab() {
  sessionStorage.clear();
  signOut();
  localStorage.setItem("signed-out", String(Math.random()));
}

function signOut(because = "") {
  localStorage.removeItem("token");
  endSession(because);
}

/** Drafts stay, for a user whose token was revoked and who signs in with another. */
function endSession(because = "") {
  session.abort();
  sessionStorage.removeItem("token");
  token = outage.value = "";
  signedOutBecause.value = because;
  holder.value = null;
}

async function learnMembers(signal: AbortSignal) {
  const listed = (members.value = await get<Member[]>("nodes", signal));
  if (listed.length === 0) return;
  origins.clear();
  // Each page rotates the list by a random amount, so that the clients of a dead node spread over the others.
  const start = Math.floor(Math.random() * listed.length);
  const urls = [...listed.slice(start), ...listed.slice(0, start)].map((member) => member.url);
  for (const url of [location.origin, node.value, ...urls]) origins.add(new URL(url).origin);
}

/** Fails over from a node, unless another request has already done so. */
export function moveOnFrom(failed: string) {
  const ring = [...origins];
  if (node.value === failed) node.value = ring[(ring.indexOf(failed) + 1) % ring.length]!;
}

/** The origin of the member that has this name. */
export function originOf(name: string) {
  const member = members.value.find(({ id }) => id === name);
  return member && new URL(member.url).origin;
}

/** Retries at one node after another until a request succeeds. `read` runs within each attempt's timeout. */
export async function send<T>(
  path: string,
  request: RequestInit & { signal: AbortSignal; timeoutMs?: number },
  read: (response: Response) => Promise<T>,
): Promise<T> {
  const wanted = AbortSignal.any([request.signal, session.signal]);
  const headers = { ...request.headers, Authorization: `Bearer ${token}` };
  for (let tries = 0; ; tries++) {
    const [origin, overdue] = [node.value, new AbortController()];
    const timeoutMs = request.timeoutMs ?? Math.min(FIRST_TIMEOUT_MS * 1.5 ** tries, LONGEST_TIMEOUT_MS);
    const timer = setTimeout(() => overdue.abort(), timeoutMs);
    let [trouble, askedMs] = ["No node answers", 0];
    try {
      const signal = AbortSignal.any([wanted, overdue.signal]);
      const response = await fetch(`${origin}/v1/${path}`, { ...request, headers, signal, cache: "no-store" });
      if (response.ok) {
        const result = await read(response);
        outage.value = "";
        return result;
      }
      if (response.status === 401) signOut("That token is wrong, or has been revoked.");
      const { message } = await response.json();
      if (response.status !== 429 && response.status < 502) throw new Refusal(message);
      trouble = message;
      askedMs = 1000 * Number(response.headers.get("Retry-After"));
    } catch (error) {
      if (error instanceof Refusal || wanted.aborted) throw error;
    } finally {
      clearTimeout(timer);
    }
    moveOnFrom(origin);
    if (tries >= Math.min(origins.size, 4)) {
      outage.value = trouble;
      await pause(Math.min(askedMs || RETRY_PAUSE_MS, LONGEST_TIMEOUT_MS));
    }
  }
}

export const get = <T>(path: string, signal: AbortSignal) => send<T>(path, { signal }, (response) => response.json());

/** A text that nothing else has, such as the key that makes a request safe to repeat. */
export const randomKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export const pause = (ms = RETRY_PAUSE_MS) => new Promise((wake) => setTimeout(wake, ms));

/** Polls: runs `step` now and after each pause, until it returns false. A hidden tab does not poll. */
export async function repeat(periodMs: number, signal: AbortSignal, step: () => Promise<boolean | void>) {
  try {
    for (let isFirst = true; !signal.aborted; isFirst = false) {
      if ((isFirst || !document.hidden) && (await step()) === false) return;
      await pause(periodMs);
    }
  } catch (error) {
    if (error instanceof Refusal) throw error;
  }
}
