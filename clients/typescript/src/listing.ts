import { TandemError } from "./errors.js";
import { checkStreamName } from "./limits.js";
import { parsePosition, type Start, StartKind } from "./position.js";
import { type RequestSender, readState, type StreamState } from "./requests.js";
import { FrameType, Writer } from "./wire.js";

const PAGE_STREAMS = 10_000;
const SNAPSHOT_TAG = 1;
const SNAPSHOT_BYTES = 16;
const TIMES_TAG = 3;
const DELETES_IN_FLIGHT = 512;

export interface StreamSummary {
  name: string;
  firstOffset: number;
  nextOffset: number;
}

interface StreamPage {
  snapshot: Uint8Array;
  streams: StreamSummary[];
}

export interface StreamLag {
  stream: string;
  nextOffset: number;
  /** The cursor's value, or the offset at which the stream began if the cursor does not exist. */
  cursor: bigint;
  lag: bigint;
}

/** A stream's state at the timestamp of one STAT. */
export interface SnapshotEntry {
  stream: string;
  state: StreamState;
  /** Only for a read: the branch of the stream's history, and the offset of each time. */
  branch: Uint8Array;
  timeOffsets: number[];
}

/** Yields the pages of one snapshot, and requests the next page while the caller uses one. */
export async function* iteratePages(
  sendRequest: RequestSender,
  prefix: string,
): AsyncGenerator<StreamSummary[], void> {
  const requestPage = (after: string, snapshot: Uint8Array): Promise<StreamPage> => {
    const body = new Writer().writeString(prefix).writeString(after).writeVarints(PAGE_STREAMS);
    body.writeTaggedField(SNAPSHOT_TAG, snapshot);
    const page = sendRequest(FrameType.LIST_STREAMS, body, (reader) => ({
      snapshot: reader.readRaw(SNAPSHOT_BYTES),
      streams: reader.readList(() => ({
        name: reader.readString(),
        firstOffset: reader.readVarint(),
        nextOffset: reader.readVarint(),
      })),
    }));
    // The caller may leave its loop before it awaits this page.
    page.catch(() => {});
    return page;
  };
  let page = requestPage("", new Uint8Array(SNAPSHOT_BYTES));
  for (let hasMore = true; hasMore;) {
    const { snapshot, streams } = await page;
    hasMore = streams.length === PAGE_STREAMS;
    if (hasMore) page = requestPage(streams.at(-1)?.name ?? "", snapshot);
    if (streams.length > 0) yield streams;
  }
}

/** Returns one snapshot of `streams`. With `readTimes`, which may be empty, it starts a read. */
export function statStreams(
  sendRequest: RequestSender,
  streams: string[],
  readTimes?: number[],
): Promise<{ timestamp: number; entries: SnapshotEntry[] }> {
  const body = new Writer().writeByte(readTimes ? 1 : 0).writeVarints(streams.length);
  for (const stream of streams) body.writeString(checkStreamName(stream));
  if (readTimes?.length) {
    const times = new Writer().writeVarints(readTimes.length, ...readTimes);
    body.writeTaggedField(TIMES_TAG, times.getBytes());
  }
  return sendRequest(FrameType.STAT, body, (reader) => {
    const [timestamp, stateCount] = [reader.readTimestamp(), reader.readVarint()];
    if (stateCount !== streams.length) {
      const message = `STAT has ${stateCount} states for ${streams.length} streams`;
      throw new TandemError("MALFORMED_FRAME", message);
    }
    const noBranch = new Uint8Array();
    const entries = streams.map(
      (stream): SnapshotEntry => ({
        stream,
        state: readState(reader),
        branch: noBranch,
        timeOffsets: [],
      }),
    );
    if (readTimes) {
      for (const entry of entries) entry.branch = reader.readBytes();
      for (const entry of entries) entry.timeOffsets = readTimes.map(() => reader.readVarint());
    }
    return { timestamp, entries };
  });
}

/** Returns the offset of `start`, which must not be a time, in a stream with `state`. */
export function resolveStart(state: StreamState, start: Start): number {
  if (start.kind === StartKind.OFFSET) return start.value;
  if (start.kind === StartKind.EARLIEST) return state.firstOffset;
  if (start.kind === StartKind.CURSOR) return Number(getCursor(state, start));
  return Math.max(state.firstOffset, state.nextOffset - start.value);
}

function getCursor(state: StreamState, { cursor = "" }: Start): bigint {
  return state.cursors.get(cursor) ?? BigInt(state.startOffset);
}

export async function listLags(
  sendRequest: RequestSender,
  prefix: string,
  cursorName: string,
  limit: number,
): Promise<StreamLag[]> {
  const start = parsePosition(`cursor:${cursorName}`);
  const lags: StreamLag[] = [];
  // The sort is stable, so equal lags stay in the listing's order.
  const retainLargest = () =>
    lags.sort((left, right) => Number(right.lag - left.lag)).splice(limit);
  for await (const page of iteratePages(sendRequest, prefix)) {
    const names = page.map((summary) => summary.name);
    for (const { stream, state } of (await statStreams(sendRequest, names)).entries) {
      const [nextOffset, cursor] = [state.nextOffset, getCursor(state, start)];
      lags.push({ stream, nextOffset, cursor, lag: BigInt(nextOffset) - cursor });
    }
    if (lags.length > 2 * limit) retainLargest();
  }
  retainLargest();
  return lags;
}

/** Returns the number of deleted streams. After an error it starts no further delete. */
export async function deleteStreams(
  pages: AsyncIterable<StreamSummary[]>,
  deleteStream: (stream: string) => Promise<unknown>,
): Promise<number> {
  let deletedCount = 0;
  for await (const page of pages) {
    const errors: unknown[] = [];
    const summaries = page.values();
    const runWorker = async () => {
      for (const { name } of summaries) {
        if (errors.length > 0) return;
        try {
          await deleteStream(name);
          deletedCount++;
        } catch (error) {
          // The stream has expired since the listing.
          const isExpired = error instanceof TandemError && error.code === "STREAM_NOT_FOUND";
          if (!isExpired) errors.push(error);
        }
      }
    };
    await Promise.all(Array.from({ length: DELETES_IN_FLIGHT }, runWorker));
    if (errors.length > 0) throw errors[0];
  }
  return deletedCount;
}
