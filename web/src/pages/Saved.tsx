// Saved queries, which this browser keeps for each user.
//
// Invariant: each query is an item of storage of its own, so two tabs cannot undo each other's saves.

import { signal } from "@preact/signals";
import { useEffect, useRef, useState } from "preact/hooks";
import { holder } from "../api/cluster";
import { noteKept } from "../draft";
import { byName } from "../figures";

/** Counts the changes, in this tab or another, so that the list is drawn again. */
const changes = signal(0);
addEventListener("storage", () => changes.value++);

const keyOf = (name: string) => `query/${holder.value!.user}/${name}`;

export function SaveButton({ sql }: { sql(): string }) {
  const [name, setName] = useState<string>();
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => field.current?.focus(), [name === undefined]);
  if (name === undefined)
    return (
      <button class="plain saving" onClick={() => setName("")}>
        Save query
      </button>
    );

  function save(event: Event) {
    event.preventDefault();
    if (!sql().trim()) return alert("The query was not saved: the editor is empty.");
    try {
      localStorage.setItem(keyOf(field.current!.value.trim()), sql());
    } catch {
      return alert("The query was not saved: this browser's storage is full. Delete some saved queries.");
    }
    noteKept(sql());
    changes.value++;
    setName(undefined);
  }

  return (
    <form class="toolbar saving" onSubmit={save} onKeyDown={({ key }) => key === "Escape" && setName(undefined)}>
      <input
        ref={field}
        aria-label="Name"
        placeholder="Name"
        required
        pattern=".*\S.*"
        onInput={(event) => setName(event.currentTarget.value)}
      />
      <button>{localStorage.getItem(keyOf(name.trim())) === null ? "Save" : "Replace"}</button>
    </form>
  );
}

export function SavedList({ onPick }: { onPick(sql: string): void }) {
  void changes.value;
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(keyOf("")));
  const names = keys.map((key) => key.slice(keyOf("").length)).sort(byName);

  function remove(name: string) {
    if (confirm(`Delete the saved query "${name}"?`)) localStorage.removeItem(keyOf(name));
    changes.value++;
  }

  return (
    <>
      {names.length > 0 && <h2>Saved</h2>}
      {names.length > 0 && <p class="quiet">in this browser, at {location.host} only</p>}
      {names.map((name) => (
        <div class="saved" key={name}>
          <button onClick={() => onPick(localStorage.getItem(keyOf(name)) ?? "")}>
            <span>{name}</span>
          </button>
          <button class="plain" aria-label={`Delete ${name}`} onClick={() => remove(name)}>
            ×
          </button>
        </div>
      ))}
    </>
  );
}
