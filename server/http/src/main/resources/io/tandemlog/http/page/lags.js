// Finds the streams that are behind a cursor. It reads their states, because v1/lag does not say
// which streams have the cursor, or whether it is a position at all.

import { fetchLines } from "./api.js";
import { formatCountOf } from "./dom.js";

const PAGE_STREAM_COUNT = 1000;

/** A consumer group's position is the cursor GROUP. An inbox has GROUP/owner even before its first reply. */
const GROUP_CURSOR = /^(.+)\/(owner|failures|takeovers)$/;

const getPositionName = (name) => name.match(GROUP_CURSOR)?.[1] ?? name;

/** Returns the offsets and cursors of the streams with `prefix`, until there are `maxCount` of them. */
export async function fetchStates(prefix, maxCount) {
  const states = [];
  for (let after = ""; states.length < maxCount;) {
    const page = await fetchLines("v1/streams", { query: { prefix, after, limit: PAGE_STREAM_COUNT } });
    if (page.length === 0) return { states, isComplete: true };
    after = page.at(-1).stream;
    for (const state of await fetchLines("v1/stat", { body: { streams: page.map(({ stream }) => stream) } })) {
      const cursors = new Map(Object.entries(state.cursors).map(([name, value]) => [name, Number(value)]));
      states.push({ stream: state.stream, firstOffset: state.first_offset, nextOffset: state.next_offset, cursors });
    }
    if (page.length < PAGE_STREAM_COUNT) return { states, isComplete: true };
  }
  return { states, isComplete: false };
}

const isOffsetOf = (state, value) => value >= 0 && value <= state.nextOffset;

/**
 * Returns the names of the cursors that are an offset of most streams that have them. The one that
 * has advanced furthest comes first, because a position outgrows a counter such as an epoch.
 */
export function listPositionCursors(states) {
  const totalsByName = new Map();
  for (const state of states) {
    for (const name of new Set([...state.cursors.keys()].map(getPositionName))) {
      const value = state.cursors.get(name) ?? 0;
      const totals = totalsByName.get(name) ?? { voteCount: 0, sum: 0 };
      totals.voteCount += isOffsetOf(state, value) ? 1 : -1;
      totals.sum += isOffsetOf(state, value) ? value : 0;
      totalsByName.set(name, totals);
    }
  }
  return [...totalsByName].filter(([, { voteCount }]) => voteCount > 0)
    .sort(([, first], [, second]) => second.sum - first.sum || second.voteCount - first.voteCount)
    .map(([name]) => name);
}

/** Returns the streams that have `cursor` and are behind it, furthest first, and a note on the others. */
export function rankLags(states, cursor) {
  const { consumed = [], others = [] } = Object.groupBy(states, (state) =>
    [...state.cursors.keys()].some((name) => name === cursor || getPositionName(name) === cursor) ? "consumed" : "others");
  if (consumed.length === 0) return { lags: [], note: `No stream has the cursor "${cursor}".` };
  const lags = consumed.map(({ stream, firstOffset, nextOffset, cursors }) => {
    const value = cursors.get(cursor) ?? 0;
    return { stream, cursor: value, lag: nextOffset - Math.max(value, firstOffset) };
  });
  const behind = lags.filter(({ lag }) => lag > 0).sort((first, second) => second.lag - first.lag);
  const aheadCount = lags.filter(({ lag }) => lag < 0).length;
  const unknownCount = others.filter((state) => state.nextOffset > state.firstOffset).length;
  const sentences = [
    `Behind the cursor "${cursor}": ${behind.length} of ${formatCountOf(consumed.length - aheadCount, "stream")}.`,
    aheadCount > 0 && `It is past the end of ${formatCountOf(aheadCount, "stream")}, so it may be no position.`,
    unknownCount > 0 && `Not ranked: ${formatCountOf(unknownCount, "stream")} with records but without this cursor.`,
  ];
  return { lags: behind, note: sentences.filter(Boolean).join(" ") };
}
