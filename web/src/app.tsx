// The frame around every page, and which page the address names.
//
// Invariant: a token that arrives in the address is taken out of it before anything is drawn.

import { effect, signal } from "@preact/signals";
import { render } from "preact";
import { followOtherTabs, holder, members, node, outage, signIn, signOutOfEveryTab, storedToken } from "./api/cluster";
import { isUnsaved } from "./draft";
import { ClusterPage } from "./pages/Cluster";
import { JobsPage } from "./pages/Jobs";
import { QueryPage, watch } from "./pages/Query";
import { SignInPage } from "./pages/SignIn";

const route = signal<string[]>([]);
const isSigningIn = signal(false);

function readAddress(token: string | null) {
  if (location.hash.startsWith("#token=")) {
    token = location.hash.slice("#token=".length);
    history.replaceState(null, "", "#/");
  }
  route.value = location.hash.split("/").slice(1);
  if (!token) return;
  isSigningIn.value = true;
  void signIn(token).finally(() => (isSigningIn.value = false));
}

function toggleTheme() {
  const { style } = document.documentElement;
  const isDark = style.colorScheme ? style.colorScheme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  localStorage.setItem("theme", (style.colorScheme = isDark ? "light" : "dark"));
}

function signOut() {
  if (!isUnsaved() || confirm("Sign out, and lose the SQL that you typed? It has been neither run nor saved."))
    signOutOfEveryTab();
}

function App() {
  const [section, job, view] = route.value;
  const page = section === "cluster" || (section === "jobs" && !job) ? section : "query";
  const serving = members.value.find(({ url }) => new URL(url).origin === node.value)?.id ?? new URL(node.value).host;
  const banner = outage.value && (
    <p class="outage" role="alert">
      {outage}. Still trying; what you see may be out of date.
    </p>
  );
  if (!holder.value)
    return (
      <>
        {banner}
        {!isSigningIn.value && <SignInPage />}
      </>
    );
  return (
    <>
      <header class="top">
        <a class="brand" href="#/">
          <img src="icon.svg" alt="" /> Firstlight
        </a>
        <nav class="tabs grow" aria-label="Pages">
          <a href="#/" aria-current={page === "query"}>
            Query
          </a>
          <a href="#/jobs" aria-current={page === "jobs"}>
            Jobs
          </a>
          <a href="#/cluster" aria-current={page === "cluster"}>
            Cluster
          </a>
        </nav>
        <span class={`serving ${outage.value && "lost"}`} role="status" title={node.value}>
          {outage.value ? "No connection" : node.value === location.origin ? serving : `Moved to ${serving}`}
        </span>
        <span title={holder.value.role}>{holder.value.user}</span>
        <button class="plain theme" aria-label="Light or dark" title="Light or dark" onClick={toggleTheme} />
        <button class="plain" onClick={signOut}>
          Sign out
        </button>
      </header>
      {banner}
      {page === "cluster" ? (
        <ClusterPage />
      ) : page === "jobs" ? (
        <JobsPage />
      ) : (
        <QueryPage job={job} showsExecution={view === "execution"} />
      )}
      <svg class="definitions" aria-hidden>
        <pattern id="hatching" width="5" height="5" patternUnits="userSpaceOnUse" patternTransform="rotate(45)">
          <rect width="5" height="5" fill="var(--estimate-wash)" />
          <rect width="1.5" height="5" fill="var(--estimate-fill)" opacity="0.55" />
        </pattern>
      </svg>
    </>
  );
}

document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
addEventListener("hashchange", () => readAddress(null));
addEventListener("storage", followOtherTabs);
addEventListener("pageshow", followOtherTabs);
followOtherTabs();
readAddress(storedToken());
effect(() => void (holder.value || watch(null)));
render(<App />, document.body);
