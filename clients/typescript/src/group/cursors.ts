import { Transaction } from "../transaction.js";

/** A group's cursors on one inbox. See docs/internals/consumer-groups.md. */
export interface Cursors {
  position: number;
  owner: number;
  failures: number;
  /** Only hosts of release 0.3.0 raise it. */
  takeovers: number;
  suspectAttempts: number;
  isolatedAttempts: number;
  /** The offset after the input to which the counts belong, or 0 without counts. */
  countedEndOffset: number;
}

type CursorKind = keyof Cursors;
export type CursorNames = Record<CursorKind, string>;

const REMOVED_KINDS: CursorKind[] = ["suspectAttempts", "isolatedAttempts", "countedEndOffset"];
const KINDS: CursorKind[] = ["position", "owner", "failures", "takeovers", ...REMOVED_KINDS];

export function listCursorNames(group: string): CursorNames {
  return {
    position: group,
    owner: `${group}/owner`,
    failures: `${group}/failures`,
    takeovers: `${group}/takeovers`,
    suspectAttempts: `${group}/suspect-attempts`,
    isolatedAttempts: `${group}/isolated-attempts`,
    countedEndOffset: `${group}/counted`,
  };
}

export function createCursors(
  position: number,
  owner: number,
  failures = 0,
  suspectAttempts = 0,
  isolatedAttempts = 0,
): Cursors {
  const countedEndOffset = failures || suspectAttempts ? position + 1 : 0;
  const counts = { failures, takeovers: 0, suspectAttempts, isolatedAttempts, countedEndOffset };
  return { position, owner, ...counts };
}

export function readCursors(names: CursorNames, values: ReadonlyMap<string, bigint>): Cursors {
  const cursors = createCursors(0, 0);
  for (const kind of KINDS) cursors[kind] = Number(values.get(names[kind]) ?? 0);
  return cursors;
}

export function areCursorsEqual(first: Cursors, second: Cursors): boolean {
  return KINDS.every((kind) => first[kind] === second[kind]);
}

/** Returns a transaction that expects the position and owner of `stored`, and stores `changed`. */
export function createChange(
  names: CursorNames,
  inbox: string,
  stored: Cursors,
  changed: Cursors,
): Transaction {
  const transaction = new Transaction({ sender: inbox, ordered: false })
    .expectCursor(inbox, names.position, stored.position)
    .expectCursor(inbox, names.owner, stored.owner);
  for (const kind of KINDS) {
    if (changed[kind] === stored[kind]) continue;
    if (changed[kind] === 0 && REMOVED_KINDS.includes(kind))
      transaction.removeCursor(inbox, names[kind]);
    else transaction.setCursor(inbox, names[kind], changed[kind]);
  }
  return transaction;
}

/** Returns a transaction that gives up `inbox`, whose input has not killed this host. */
export function createRelease(names: CursorNames, inbox: string, hostId: number): Transaction {
  return new Transaction({ sender: inbox, ordered: false })
    .expectCursor(inbox, names.owner, hostId)
    .setCursor(inbox, names.owner, 0)
    .removeCursor(inbox, names.suspectAttempts)
    .removeCursor(inbox, names.isolatedAttempts);
}
