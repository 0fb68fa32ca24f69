package io.tandemlog.server.partition.maintenance;

import io.tandemlog.storage.LogRange;
import java.util.List;

/**
 * Whole batches of the log that the cleaner frees together. They overlap no other step of the run.
 *
 * @param liveBytes an upper bound of the bytes to copy
 * @param liveFraction the live share of the step's first segment, which is about its emptiest
 */
record CleaningStep(List<LogRange> ranges, long liveBytes, double liveFraction) {}
