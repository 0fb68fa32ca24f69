/** Where a thread sends heartbeats while an isolated attempt may block its host's event loop. */
export interface HeartbeatTarget {
  addresses: string[];
  stream: string;
  cursorName: string;
}

export interface BackgroundHeartbeat {
  /** Whether the first heartbeat has committed. It rejects if the thread cannot run. */
  started: Promise<boolean>;
  stop(): void;
}

export type HeartbeatStarter = (target: HeartbeatTarget) => BackgroundHeartbeat;

/** Returns `hostId` with its lowest bit inverted. */
export function getBackgroundId(hostId: number): number {
  return hostId % 2 === 0 ? hostId + 1 : hostId - 1;
}
