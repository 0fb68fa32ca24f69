/** What the entry points for Node.js and for browsers both export. */
export type { CommitResult } from "./chain.js";
export type {
  CallOptions,
  Client,
  ClientSettings,
  FollowOptions,
  PrefixFollowOptions,
  ReadOptions,
} from "./client.js";
export { type ErrorCode, TandemError } from "./errors.js";
export type { Follow } from "./follow.js";
export type { GroupOptions } from "./group/context.js";
export type { GroupMember } from "./group/member.js";
export type { StreamLag, StreamSummary } from "./listing.js";
export type { Position } from "./position.js";
export type { PrefixFollow } from "./prefix-follow.js";
export type { StreamRecord } from "./record.js";
export type { StreamState } from "./requests.js";
export type { FollowEvent } from "./subscriptions.js";
export { type AppendOptions, Transaction, type TransactionOptions } from "./transaction.js";
