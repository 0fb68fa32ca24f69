package io.tandemlog.server.partition.publish;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.WatchMessages.NamePoll;
import io.tandemlog.server.messages.WatchMessages.NamePollResult;
import io.tandemlog.server.replication.api.Replica;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the gateways that watch a prefix which streams get their first record at this leader.
 *
 * <p>A registration collects names between two polls. It can be dropped at any time: the next poll
 * then has an unknown cursor, and its gateway lists the prefix again.
 */
public final class NameAnnouncer {
  private static final int MAX_QUEUED_NAMES = 4096;

  // Estimates of heap memory, without the prefix or the name.
  private static final int REGISTRATION_BYTES = 512;
  private static final int QUEUED_NAME_BYTES = 64;

  private final LoopContext context;
  private final Replica replica;
  private final Budget budget;
  private final Map<Key, Registration> registrations = new LinkedHashMap<>();
  private final Map<StreamName, Set<Registration>> registrationsByPrefix = new HashMap<>();

  /** A new name is looked up once per length, however many registrations there are. */
  private final Int2IntAVLTreeMap registrationCountByPrefixLength = new Int2IntAVLTreeMap();

  private record Key(int nodeId, long watchKey) {}

  private static final class Registration {
    final Key key;
    final StreamName prefix;
    List<ListEntry> entries = new ArrayList<>(0);
    long entryBytes;

    /** That of the latest result. It is odd, and so never {@code NO_CURSOR}. */
    long cursor;

    @Nullable RequestResponder<NamePollResult> waitingPoll;

    Registration(Key key, StreamName prefix, long cursor) {
      this.key = key;
      this.prefix = prefix;
      this.cursor = cursor;
    }

    int getPrefixLength() {
      return prefix.getBytes().length;
    }
  }

  public NameAnnouncer(LoopContext context, Replica replica, Budget budget) {
    this.context = context;
    this.replica = replica;
    this.budget = budget;
  }

  public boolean hasRegistrations() {
    return !registrations.isEmpty();
  }

  public void onPoll(RequestResponder<NamePollResult> responder, NamePoll poll) {
    Key key = new Key(responder.nodeId(), poll.watchKey());
    Registration previous = registrations.get(key);
    if (previous != null && previous.cursor == poll.cursor()) {
      previous.waitingPoll = responder;
      sendEntries(previous);
      return;
    }
    onUnwatch(key.nodeId, key.watchKey);
    if (budget.getFreeBytes() <= 0) {
      responder.sendError(ErrorCode.OVERLOADED, "the leader has no memory for another watch");
      return;
    }
    long cursor = context.loop().getRandom().nextLong() | 1;
    addRegistration(new Registration(key, new StreamName(poll.prefix()), cursor));
    // The clock of a deposed leader would not cover the streams that its successor has created.
    replica.confirmLeadership(() -> sendResult(responder, cursor, List.of()));
  }

  public void onUnwatch(int nodeId, long watchKey) {
    Registration registration = registrations.get(new Key(nodeId, watchKey));
    if (registration != null) {
      removeRegistration(registration);
    }
  }

  /** Announces the stream {@code name}, whose first record has {@code offset}. */
  public void announceName(byte[] name, long offset) {
    List<Registration> matches = new ArrayList<>();
    for (int length : registrationCountByPrefixLength.keySet().headSet(name.length + 1)) {
      StreamName prefix = new StreamName(Arrays.copyOf(name, length));
      matches.addAll(registrationsByPrefix.getOrDefault(prefix, Set.of()));
    }
    ListEntry entry = new ListEntry(name, offset, offset + 1);
    matches.forEach(registration -> addEntry(registration, entry));
  }

  /** Makes every gateway list again, because streams can appear without an announcement. */
  public void restartRegistrations() {
    List.copyOf(registrations.values()).forEach(this::restartRegistration);
  }

  /** Drops the node's registrations. It gets the same reset, and polls again. */
  public void onPeerReset(int nodeId) {
    registrations.values().stream()
        .filter(registration -> registration.key.nodeId == nodeId)
        .toList()
        .forEach(this::removeRegistration);
  }

  public void close() {
    List.copyOf(registrations.values()).forEach(this::removeRegistration);
  }

  private void addEntry(Registration registration, ListEntry entry) {
    if (registration.entries.size() == MAX_QUEUED_NAMES || budget.getFreeBytes() <= 0) {
      context.counters().increment("watch.names_dropped");
      restartRegistration(registration);
      return;
    }
    registration.entries.add(entry);
    registration.entryBytes += QUEUED_NAME_BYTES + entry.name().length;
    budget.chargeBytes(QUEUED_NAME_BYTES + entry.name().length);
    if (registration.entries.size() == 1 && registration.waitingPoll != null) {
      context.loop().deferWork(() -> sendEntries(registration));
    }
  }

  private void sendEntries(Registration registration) {
    RequestResponder<NamePollResult> responder = registration.waitingPoll;
    if (responder == null || registration.entries.isEmpty()) {
      return;
    }
    registration.waitingPoll = null;
    if (!responder.refuseIfCongested(Lane.DELIVERY)) {
      registration.cursor += 2;
      sendResult(responder, registration.cursor, registration.entries);
      clearEntries(registration);
    }
  }

  private static void sendResult(
      RequestResponder<NamePollResult> responder, long cursor, List<ListEntry> entries) {
    responder.sendResult(
        Lane.DELIVERY, new NamePollResult(cursor, responder.clock().getAsLong(), entries));
  }

  private void restartRegistration(Registration registration) {
    if (registration.waitingPoll != null) {
      registration.waitingPoll.sendError(ErrorCode.UNAVAILABLE, "the prefix must be listed again");
    }
    removeRegistration(registration);
  }

  private void addRegistration(Registration registration) {
    registrations.put(registration.key, registration);
    registrationsByPrefix
        .computeIfAbsent(registration.prefix, _ -> new LinkedHashSet<>(2))
        .add(registration);
    registrationCountByPrefixLength.addTo(registration.getPrefixLength(), 1);
    budget.chargeBytes(REGISTRATION_BYTES + registration.getPrefixLength());
  }

  private void removeRegistration(Registration registration) {
    registrations.remove(registration.key);
    registrationsByPrefix.computeIfPresent(
        registration.prefix,
        (_, others) -> others.remove(registration) && others.isEmpty() ? null : others);
    if (registrationCountByPrefixLength.addTo(registration.getPrefixLength(), -1) == 1) {
      registrationCountByPrefixLength.remove(registration.getPrefixLength());
    }
    clearEntries(registration);
    budget.releaseBytes(REGISTRATION_BYTES + registration.getPrefixLength());
  }

  private void clearEntries(Registration registration) {
    budget.releaseBytes(registration.entryBytes);
    registration.entryBytes = 0;
    registration.entries = new ArrayList<>(0);
  }
}
