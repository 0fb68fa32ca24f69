package io.tandemlog.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.gateway.output.TransferProgress;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.NodeLoop;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Admits one loop's partly received client frames. See {@code journal/decisions/client-buffers.md}.
 *
 * <p>A large frame reserves its whole length, so that the admitted frames can all complete. Its
 * connection is not read while it waits for that. The bytes without a reservation have a second
 * limit of the same size, above which the connection with the most of them is closed.
 */
final class PartialFrames {
  private static final int MAX_UNRESERVED_FRAME_BYTES = 64 << 10;

  /** The size of the largest socket read, which a waiting connection may hold. */
  private static final int MIN_UNRESERVED_LIMIT_BYTES = 1 << 20;

  private final NodeLoop loop;
  private final Budget reservedBudget;
  private final Budget unreservedBudget;
  private final ObjectLinkedOpenHashSet<Account> admitted = new ObjectLinkedOpenHashSet<>();
  private final ObjectLinkedOpenHashSet<Account> waiting = new ObjectLinkedOpenHashSet<>();
  private final ObjectLinkedOpenHashSet<Account> unreserved = new ObjectLinkedOpenHashSet<>();

  PartialFrames(NodeLoop loop, long budgetBytes) {
    this.loop = loop;
    reservedBudget = Budget.createRoot(budgetBytes, 0);
    unreservedBudget = Budget.createRoot(Math.max(budgetBytes, MIN_UNRESERVED_LIMIT_BYTES), 0);
  }

  Account createAccount(ClientConnection client) {
    return new Account(client);
  }

  /** Retries the waiting frames, and closes the connections whose stalled frames delay them. */
  void onTick() {
    admitWaitingFrames();
    for (Account account : List.copyOf(admitted)) {
      if (!waiting.isEmpty() && account.progress.isStalled(loop.getNanos())) {
        account.client.evict("input_stalled");
      }
    }
  }

  private void admitWaitingFrames() {
    while (!waiting.isEmpty()
        && (admitted.isEmpty() || waiting.first().frameBytes <= reservedBudget.getFreeBytes())
        && loop.hasDirectMemoryFor(waiting.first().frameBytes)) {
      Account account = waiting.removeFirst();
      admitted.add(account);
      reservedBudget.chargeBytes(account.frameBytes);
      account.isAdmitted = true;
      account.setUnreservedBytes(0);
      account.progress.restartTimeout(0, loop.getNanos());
      account.client.output.setInputPaused(false);
    }
  }

  /** The partial frame of one connection. */
  final class Account {
    private final ClientConnection client;
    private final TransferProgress progress = new TransferProgress();

    /** The length of a large frame that is waiting or admitted, or 0. */
    private int frameBytes;

    private int heldBytes;
    private boolean isAdmitted;

    private Account(ClientConnection client) {
      this.client = client;
    }

    void recordPartialFrame(int length, ByteBuf received) {
      if (frameBytes == 0 && length > MAX_UNRESERVED_FRAME_BYTES) {
        frameBytes = length;
        waiting.add(this);
        admitWaitingFrames();
        client.output.setInputPaused(!isAdmitted);
      }
      if (isAdmitted) {
        progress.recordPosition(received.readableBytes(), loop.getNanos());
        return;
      }
      setUnreservedBytes(received.capacity());
      while (unreservedBudget.getFreeBytes() < 0) {
        Collections.max(unreserved, Comparator.comparingInt(account -> account.heldBytes))
            .client
            .evict("input_limit");
      }
    }

    /** Called when a frame is complete, or the connection has closed. */
    void releaseFrame() {
      setUnreservedBytes(0);
      if (frameBytes == 0) {
        return;
      }
      if (isAdmitted) {
        admitted.remove(this);
        reservedBudget.releaseBytes(frameBytes);
      } else {
        waiting.remove(this);
        client.output.setInputPaused(false);
      }
      frameBytes = 0;
      isAdmitted = false;
      admitWaitingFrames();
    }

    private void setUnreservedBytes(int bytes) {
      if (bytes == heldBytes) {
        return;
      }
      unreservedBudget.chargeBytes(bytes - heldBytes);
      heldBytes = bytes;
      if (bytes == 0) {
        unreserved.remove(this);
      } else {
        unreserved.add(this);
      }
    }
  }
}
