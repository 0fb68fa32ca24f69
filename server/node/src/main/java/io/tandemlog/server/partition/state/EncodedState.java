package io.tandemlog.server.partition.state;

import io.tandemlog.server.partition.index.PayloadLocation;
import java.util.List;

/** A partition's state value, and the payloads of the unpublished transactions in it. */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedState(byte[] value, List<PayloadLocation> payloads) {}
