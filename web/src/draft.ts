// The editor's text, which the tab keeps for each user until someone signs out on purpose.

import { holder } from "./api/cluster";

const keyOf = (part: string) => `${part}/${holder.peek()?.user}`;

export const draft = () => sessionStorage.getItem(keyOf("draft")) ?? "";

export const setDraft = (sql: string) => sessionStorage.setItem(keyOf("draft"), sql);

/** Notes that a job or a saved query has this text too, so that the editor's copy may be replaced. */
export const noteKept = (sql: string) => sessionStorage.setItem(keyOf("kept"), sql.trim());

/** Whether the editor has the only copy of its text. */
export const isUnsaved = () => !["", sessionStorage.getItem(keyOf("kept"))].includes(draft().trim());
