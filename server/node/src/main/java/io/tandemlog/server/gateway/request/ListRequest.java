package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.StreamMessages.ListEntry;
import io.tandemlog.server.messages.StreamMessages.ListRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Merges one page of stream names from all partitions, asking a few of them at a time. */
final class ListRequest {
  private static final int MAX_OUTSTANDING_PARTITIONS = 8;

  private final ClientRequest request;
  private final IntList partitionIds;
  private final byte[] after;

  /** The prefixes that remain to be listed, ascending. The first is in progress. */
  private final ArrayDeque<byte[]> prefixes;

  private final int limit;
  private final NavigableMap<byte[], Offsets> page = new TreeMap<>(Arrays::compareUnsigned);
  private int nextPartitionIndex;
  private int answerCount;

  private record Offsets(long firstOffset, long nextOffset) {}

  ListRequest(ClientRequest request, RequestServices services, ByteBuf body, Access access)
      throws InvalidRequestException {
    this.request = request;
    partitionIds = services.context().cluster().getPartitions().getIds();
    byte[] prefix = Wire.readBytes(body);
    after = Wire.readBytes(body);
    limit = Wire.readVarintAsInt(body);
    InvalidRequestException.readTaggedFields(body, Set.of());
    InvalidRequestException.checkLimit("the page size", limit, Limits.MAX_LIST_PAGE_STREAMS);
    int nameBytes = Math.max(prefix.length, after.length);
    InvalidRequestException.checkLimit(
        "the name's length in bytes", nameBytes, Limits.MAX_NAME_BYTES);
    if (limit == 0) {
      throw new InvalidRequestException("the page size is 0");
    }
    prefixes = new ArrayDeque<>(access.listReadablePrefixes(prefix));
    if (prefixes.isEmpty()) {
      InvalidRequestException.throwIfPresent(access.checkStream(Right.READ, prefix));
    }
    while (prefixes.size() > 1
        && Arrays.compareUnsigned(after, getEndName(prefixes.element())) > 0) {
      prefixes.remove();
    }
    request.setWeight(limit);
  }

  void start() {
    while (nextPartitionIndex
        < Math.min(partitionIds.size(), answerCount + MAX_OUTSTANDING_PARTITIONS)) {
      request.sendPartitionRequest(
          partitionIds.getInt(nextPartitionIndex++),
          ListRange.TYPE,
          this::createRange,
          this::mergeEntries);
    }
  }

  private ListRange createRange() {
    byte[] prefix = prefixes.element();
    return new ListRange(
        Arrays.compareUnsigned(after, prefix) < 0 ? prefix : StoreKeys.getSuccessor(after),
        page.size() < limit ? getEndName(prefix) : page.lastKey(),
        limit);
  }

  private void mergeEntries(List<ListEntry> entries) {
    for (ListEntry entry : entries) {
      page.put(entry.name(), new Offsets(entry.firstOffset(), entry.nextOffset()));
      if (page.size() > limit) {
        page.pollLastEntry();
      }
    }
    if (++answerCount < partitionIds.size()) {
      start();
    } else if (page.size() == limit || prefixes.size() == 1) {
      request.succeed(this::writePage);
    } else {
      prefixes.remove();
      nextPartitionIndex = 0;
      answerCount = 0;
      start();
    }
  }

  /** UTF-8 has no byte 0xFF, so the result is above every name with the prefix. */
  private static byte[] getEndName(byte[] prefix) {
    byte[] endName = Arrays.copyOf(prefix, prefix.length + 1);
    endName[prefix.length] = (byte) 0xFF;
    return endName;
  }

  private void writePage(ByteBuf output) {
    Wire.writeVarint(output, page.size());
    page.forEach(
        (name, offsets) -> {
          Wire.writeBytes(output, name);
          Wire.writeVarint(output, offsets.firstOffset);
          Wire.writeVarint(output, offsets.nextOffset);
        });
  }
}
