// Asking the node, for the page itself and for files that the viewer keeps.

import { make, write } from "./words.js";

const REQUEST_MS_MAX = 15_000;
/** A node searches for a table for up to 30 s. */
const DOWNLOAD_MS_MAX = 120_000;

/** It fails with the node's own words, if it has any. */
async function ask(path, ms) {
  // In an outage old readings are all there is, and the banner says so.
  const headers = { "Cache-Control": "max-stale" };
  const answer = await fetch(path, { cache: "no-store", headers, signal: AbortSignal.timeout(ms) });
  if (!answer.ok) throw new Error((await answer.json().catch(() => ({}))).error ?? `the node answers ${answer.status}`);
  return answer;
}

export const get = async (path) => (await ask(path, REQUEST_MS_MAX)).json();

/** A plain link would save a refusal, or half a table, as if it were the file. `place` says how it goes. */
export async function download(path, name, place) {
  write(place, `Fetching ${name}…`);
  try {
    const href = URL.createObjectURL(await (await ask(path, DOWNLOAD_MS_MAX)).blob());
    make("a", { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_MS_MAX);
    write(place, "");
  } catch (error) {
    write(place, `No ${name} was saved: ${error.message}`);
  }
}

export const downloadReceipt = (index, place) => download(`v1/receipts/${index}`, `receipt-${index}.json`, place);
