// The SQL editor.
//
// Invariant: the text is what was typed. Enter takes a completion only if one was chosen, and no bracket closes itself.

import {
  acceptCompletion,
  autocompletion,
  closeCompletion,
  type CompletionContext,
  moveCompletionSelection,
} from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import { keywordCompletionSource, schemaCompletionSource, SQLDialect } from "@codemirror/lang-sql";
import { bracketMatching, HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import type { Column } from "./api/types";

export type Catalog = { name: string; columns: Column[] }[];

/** A name as SQL needs it. */
export const quoted = (name: string) =>
  /^[a-z_][a-z\d_]*$/.test(name) && !dialect.spec.keywords!.split(" ").includes(name)
    ? name
    : `"${name.replaceAll('"', '""')}"`;

/** Our own keywords only: CodeMirror's dialects have hundreds that mean nothing here, and would bury the columns. */
const dialect = SQLDialect.define({
  keywords:
    "select distinct from where group by having order limit offset as on using join left right full inner outer cross " +
    "union all except intersect with case when then else end and or not in is like ilike between exists asc desc nulls " +
    "over partition filter cast interval tumble hop cumulate session emit final true false null",
  builtin:
    "count sum avg min max median stddev variance approx_distinct date_trunc date_part extract round coalesce rank row_number",
  types: "bigint integer double decimal varchar boolean date timestamp",
});

const colours = HighlightStyle.define([
  { tag: [tags.keyword, tags.typeName], color: "var(--series-1)" },
  { tag: tags.standard(tags.name), color: "var(--series-2)" },
  { tag: [tags.string, tags.number, tags.bool, tags.null], color: "var(--exact)" },
  { tag: tags.comment, color: "var(--quiet)" },
]);

const theme = EditorView.theme({
  "&": { maxHeight: "40vh" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { font: "13px/1.6 var(--mono)" },
  ".cm-content": { padding: "12px 10px", minHeight: "66px", caretColor: "var(--ink)" },
  ".cm-placeholder": { color: "var(--quiet)" },
  ".cm-tooltip": {
    background: "var(--card)",
    border: "1px solid var(--line)",
    borderRadius: "6px",
    overflow: "hidden",
    boxShadow: "0 6px 20px #0002",
  },
  ".cm-tooltip.cm-tooltip-autocomplete > ul": { font: "13px/1.6 var(--mono)", maxHeight: "214px" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li": { padding: "4px 10px" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li[aria-selected]": { background: "var(--chosen)", color: "inherit" },
  ".cm-completionDetail": { float: "right", marginLeft: "2em", fontStyle: "normal", color: "var(--quiet)" },
});

/** Completes tables, `table.column`, and the columns of the tables that the text names, or of all if it names none. */
function completions(catalog: Catalog) {
  const options = (columns: Column[]) =>
    columns.map(({ name, type }) => ({
      label: name,
      detail: type.toLowerCase(),
      boost: 1,
      apply: quoted(name),
    }));
  return (context: CompletionContext) => {
    const words = new Set(context.state.doc.toString().toLowerCase().split(/\W+/));
    const named = catalog.filter(({ name }) => words.has(name.toLowerCase()));
    const schema = Object.fromEntries(catalog.map(({ name, columns }) => [name, options(columns)]));
    const bare = options((named.length > 0 ? named : catalog).flatMap(({ columns }) => columns));
    return schemaCompletionSource({ dialect, schema, tables: bare })(context);
  };
}

/** Handles typing over a highlighted word, for which Chromium would add an inline style that the CSP forbids. */
const typingOver = EditorView.domEventHandlers({
  beforeinput({ inputType, data }, view) {
    if (inputType !== "insertText" || !data || view.state.selection.main.empty) return false;
    view.dispatch(view.state.replaceSelection(data), { userEvent: "input.type", scrollIntoView: true });
    return true;
  },
});

type Hooks = { catalog(): Catalog; onChange(sql: string): void };

/** Creates the editor in a shadow root, where CodeMirror can style it without breaking the content security policy. */
export function createEditor(host: HTMLElement, doc: string, { catalog, onChange }: Hooks) {
  const root = host.attachShadow({ mode: "open" });
  const sources = [
    (context: CompletionContext) => completions(catalog())(context),
    keywordCompletionSource(dialect, true),
  ];
  const extensions = [
    dialect.language,
    syntaxHighlighting(colours),
    theme,
    typingOver,
    history(),
    bracketMatching(),
    autocompletion({ override: sources, icons: false, selectOnOpen: false, interactionDelay: 0 }),
    // Tab leaves the editor unless it has something to complete, and the page itself takes Ctrl-Enter.
    keymap.of([
      {
        key: "Tab",
        run: (view) => acceptCompletion(view) || (moveCompletionSelection(true)(view) && acceptCompletion(view)),
      },
      { key: "Mod-Enter", run: (view) => (closeCompletion(view), true) },
      ...defaultKeymap,
      ...historyKeymap,
    ]),
    placeholder("SELECT …"),
    EditorView.lineWrapping,
    EditorView.contentAttributes.of({ "aria-label": "SQL" }),
    EditorView.updateListener.of(({ docChanged, state }) => docChanged && onChange(state.doc.toString())),
  ];
  return new EditorView({ doc, extensions, root, parent: root });
}
