import assert from "node:assert/strict";
import { test } from "node:test";
import { AttemptScheduler } from "../src/group/attempt-scheduler.js";

test("does not isolate a suspect that starts beside a running attempt", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const scheduler = new AttemptScheduler();
  scheduler.requestSlot(0, () => {});
  const slot = scheduler.requestSlot(3, () => {});
  context.mock.timers.tick(1500);
  assert.equal(slot.isGranted, false);
  context.mock.timers.tick(slot.getPeriodMs());
  assert.deepEqual([slot.isGranted, slot.isIsolated], [true, false]);
});

test("isolates a suspect before lower levels that have kept it from running alone", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const scheduler = new AttemptScheduler();
  const others = Array.from({ length: 16 }, () => scheduler.requestSlot(3, () => {}));
  const slot = scheduler.requestSlot(5, () => {});
  context.mock.timers.tick(1500);
  assert.deepEqual([slot.isGranted, slot.isIsolated], [true, true]);
  scheduler.releaseSlot(slot);
  assert.deepEqual(
    others.filter((other) => other.isGranted),
    others.slice(-2),
  );
});

test("gathers the suspects whose inboxes are read 1 s apart", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const scheduler = new AttemptScheduler();
  const early = scheduler.requestSlot(3, () => {});
  context.mock.timers.tick(1100);
  for (let count = 0; count < 15; count++) scheduler.requestSlot(3, () => {});
  const slot = scheduler.requestSlot(5, () => {});
  context.mock.timers.tick(1500);
  assert.deepEqual([early.isGranted, slot.isGranted, slot.isIsolated], [false, true, true]);
});
