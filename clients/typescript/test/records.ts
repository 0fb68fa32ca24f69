import type { FollowEvent, StreamRecord } from "../src/node.js";

export const createRange = (count: number) => Array.from({ length: count }, (_, index) => index);

export async function takeRecords(
  events: AsyncIterable<FollowEvent>,
  count: number,
): Promise<StreamRecord[]> {
  const records: StreamRecord[] = [];
  for await (const event of events) {
    if (event.type === "record" && records.push(event) === count) break;
  }
  return records;
}

export async function takeTexts(
  events: AsyncIterable<FollowEvent>,
  count = Number.POSITIVE_INFINITY,
): Promise<string[]> {
  return (await takeRecords(events, count)).map((record) => record.text);
}
