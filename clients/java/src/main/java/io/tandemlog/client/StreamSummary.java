package io.tandemlog.client;

/** One entry of a stream listing. */
public record StreamSummary(String name, long firstOffset, long nextOffset) {}
