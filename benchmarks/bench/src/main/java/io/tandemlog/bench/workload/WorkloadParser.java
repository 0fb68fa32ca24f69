package io.tandemlog.bench.workload;

import io.tandemlog.bench.workload.Workload.Agents;
import io.tandemlog.bench.workload.Workload.ObserverGroup;
import io.tandemlog.bench.workload.Workload.Phase;
import io.tandemlog.bench.workload.Workload.Popularity;
import io.tandemlog.bench.workload.Workload.ReceiverCount;
import io.tandemlog.bench.workload.Workload.Size;
import io.tandemlog.bench.workload.Workload.Transactions;
import io.tandemlog.checker.digest.Payloads;
import io.tandemlog.checker.digest.RecordIds;
import io.tandemlog.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses and validates workload files. */
public final class WorkloadParser {
  public static final double MAX_RATE_PER_SECOND = 100_000_000;

  private static final int MAX_STREAMS = 100_000_000;
  private static final double MAX_SECONDS = 7 * 86_400;
  private static final double MIN_INTERVAL_SECONDS = 0.001;
  private static final double DEFAULT_FAULT_SECONDS = 5;
  private static final double MAX_DELAY_MILLIS = 60_000;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private WorkloadParser() {}

  /**
   * Parses the bytes of a workload file.
   *
   * @throws IllegalArgumentException with the name of the invalid field
   */
  public static Workload parseWorkload(byte[] json) {
    JsonNode tree;
    try {
      tree = MAPPER.readTree(json);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(JsonFields.describeSyntaxError(e), e);
    }
    JsonFields root =
        new JsonFields(
            tree,
            "",
            "name",
            "seed",
            "agents",
            "clients",
            "agents_follow_own_stream",
            "placement_keys",
            "sender",
            "receiver",
            "payload_file",
            "result_bytes",
            "receipt_bytes",
            "receivers_per_transaction",
            "idempotency_keys",
            "duplicate_submit_share",
            "new_agents_per_s",
            "observers",
            "phases",
            "faults");
    Agents agents = parseAgents(root);
    Workload workload =
        new Workload(
            root.getText("name"),
            root.getLong("seed"),
            agents,
            parseTransactions(root, agents.count()),
            parseObservers(root),
            parsePhases(root),
            parseFaults(root));
    double durationSeconds = (double) workload.getDurationMicros() / Workload.MICROS_PER_SECOND;
    if (durationSeconds > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "phases last " + durationSeconds + " s; the limit is 7 days");
    }
    if (agents.count() + agents.newAgentsPerSecond() * durationSeconds > MAX_STREAMS) {
      throw root.createError("new_agents_per_s", "at most " + MAX_STREAMS + " streams in the run");
    }
    return workload;
  }

  private static Agents parseAgents(JsonFields root) {
    int agentCount = root.getInt("agents", 2, MAX_STREAMS);
    return new Agents(
        agentCount,
        Math.min(agentCount, root.getInt("clients", 1, RecordIds.MAX_CLIENT_COUNT, 8)),
        root.getBoolean("agents_follow_own_stream", true),
        root.getBoolean("placement_keys", false),
        root.getNumber("new_agents_per_s", 0, MAX_RATE_PER_SECOND, 0),
        parsePopularity(root, "sender", agentCount, "distribution", "exponent"),
        parsePopularity(
            root,
            "receiver",
            agentCount,
            "distribution",
            "exponent",
            "hot_streams",
            "hot_share",
            "reshuffle_every_s"));
  }

  private static Popularity parsePopularity(
      JsonFields root, String name, int agentCount, String... knownNames) {
    if (!root.has(name)) {
      return new Popularity(0, 0, 0, 0);
    }
    JsonFields fields = root.getObject(name, knownNames);
    boolean isZipf = fields.getChoice("distribution", "uniform", "zipf").equals("zipf");
    if (!isZipf) {
      fields.rejectFields("the distribution uniform", "exponent");
    }
    double hotShare =
        fields.getInt("hot_streams", 0, agentCount, 0) > 0
            ? fields.getNumber("hot_share", 0, 1)
            : fields.getNumber("hot_share", 0, 1, 0);
    return new Popularity(
        isZipf ? fields.getNumber("exponent", 0, 10) : 0,
        hotShare > 0 ? fields.getInt("hot_streams", 1, agentCount) : 0,
        hotShare,
        getMicros(fields, "reshuffle_every_s", 0));
  }

  private static Transactions parseTransactions(JsonFields root, int agentCount) {
    int maxReceiverCount = Math.min(agentCount, Limits.MAX_TRANSACTION_STREAMS) - 1;
    List<ReceiverCount> receiverCounts = new ArrayList<>();
    for (JsonFields choice : root.getObjects("receivers_per_transaction", "count", "weight")) {
      receiverCounts.add(
          new ReceiverCount(
              choice.getInt("count", 1, maxReceiverCount), choice.getNumber("weight", 0, 1e12, 1)));
    }
    if (!root.has("receivers_per_transaction")) {
      receiverCounts.add(new ReceiverCount(1, 1));
    } else if (receiverCounts.stream().noneMatch(choice -> choice.weight() > 0)) {
      throw root.createError("receivers_per_transaction", "at least one positive weight");
    }
    Size resultSize = parseSize(root, "result_bytes", 2048);
    Size receiptSize = parseSize(root, "receipt_bytes", 64);
    Payloads payloads = Payloads.RANDOM;
    if (root.has("payload_file")) {
      int resultCount = receiverCounts.stream().mapToInt(ReceiverCount::count).max().orElseThrow();
      int availableBytes =
          Limits.MAX_TRANSACTION_BYTES - Math.max(Payloads.MIN_LENGTH, receiptSize.max());
      int maxLength = Math.min(Limits.MAX_RECORD_DATA_BYTES, availableBytes / resultCount);
      List<byte[]> texts =
          PayloadFile.readTexts(
              Path.of(root.getText("payload_file")), maxLength - Payloads.MIN_LENGTH);
      double meanLength =
          texts.stream()
              .mapToInt(text -> Payloads.MIN_LENGTH + text.length)
              .average()
              .orElseThrow();
      payloads = new Payloads(texts);
      resultSize = new Size(meanLength, 0, maxLength, 0);
    }
    return new Transactions(
        payloads,
        resultSize,
        receiptSize,
        List.copyOf(receiverCounts),
        root.getBoolean("idempotency_keys", false),
        root.getNumber("duplicate_submit_share", 0, 1, 0));
  }

  private static Size parseSize(JsonFields root, String name, int defaultLength) {
    if (!root.has(name)) {
      return new Size(defaultLength, 0, defaultLength, 0);
    }
    int limit = Limits.MAX_RECORD_DATA_BYTES;
    JsonFields fields =
        root.getObject(name, "distribution", "value", "median", "sigma", "max", "max_share");
    if (fields.getChoice("distribution", "fixed", "lognormal").equals("fixed")) {
      fields.rejectFields("the distribution fixed", "median", "sigma", "max", "max_share");
      int length = fields.getInt("value", 0, limit);
      return new Size(length, 0, length, 0);
    }
    fields.rejectFields("the distribution lognormal", "value");
    return new Size(
        fields.getNumber("median", 1, limit),
        fields.getNumber("sigma", 0, 10),
        fields.getInt("max", 1, limit, limit),
        fields.has("max_share") ? fields.getNumber("max_share", 0, 1) : 0);
  }

  private static List<ObserverGroup> parseObservers(JsonFields root) {
    return root
        .getObjects(
            "observers",
            "count",
            "follows",
            "selection",
            "start",
            "start_at_s",
            "stalled_follows",
            "max_records_per_s",
            "pause_socket",
            "reconnect_every_s")
        .stream()
        .map(WorkloadParser::parseObserverGroup)
        .toList();
  }

  private static ObserverGroup parseObserverGroup(JsonFields group) {
    int followCount = group.getInt("follows", 1, Limits.MAX_FOLLOWS_PER_CONNECTION);
    JsonFields pause =
        group.has("pause_socket") ? group.getObject("pause_socket", "at_s", "for_s") : null;
    return new ObserverGroup(
        group.getInt("count", 0, 10_000, 1),
        followCount,
        group.getChoice("selection", "random", "hottest").equals("hottest"),
        group.getChoice("start", "tail", "beginning").equals("beginning"),
        getMicros(group, "start_at_s", 0),
        group.getInt("stalled_follows", 0, followCount, 0),
        group.getNumber("max_records_per_s", 0, MAX_RATE_PER_SECOND, 0),
        pause == null ? 0 : getRequiredMicros(pause, "at_s", 0),
        pause == null ? 0 : getRequiredMicros(pause, "for_s", 0),
        getMicros(group, "reconnect_every_s", 0));
  }

  private static List<Phase> parsePhases(JsonFields root) {
    root.getRequired("phases");
    List<Phase> phases = new ArrayList<>();
    for (JsonFields phase :
        root.getObjects("phases", "duration_s", "rate_per_s", "warmup", "arrivals")) {
      phases.add(
          new Phase(
              getRequiredMicros(phase, "duration_s", MIN_INTERVAL_SECONDS),
              phase.getNumber("rate_per_s", 0, MAX_RATE_PER_SECOND),
              phase.getBoolean("warmup", false),
              phase.getChoice("arrivals", "poisson", "bursty").equals("bursty")));
    }
    if (phases.stream().allMatch(Phase::isWarmup)) {
      throw root.createError("phases", "at least one phase that is not a warmup");
    }
    return List.copyOf(phases);
  }

  private static List<Fault> parseFaults(JsonFields root) {
    List<Fault> faults = new ArrayList<>();
    for (JsonFields fault :
        root.getObjects(
            "faults", "at_s", "for_s", "count", "target", "action", "delay_ms", "stopped_share")) {
      fault.getRequired("action");
      Fault.Action action = fault.getEnum("action", Fault.Action.class);
      String choice = "the action " + fault.getText("action");
      if (action != Fault.Action.DELAY) {
        fault.rejectFields(choice, "delay_ms");
      }
      if (action != Fault.Action.STARVE) {
        fault.rejectFields(choice, "stopped_share");
      }
      faults.add(
          new Fault(
              getRequiredMicros(fault, "at_s", 0),
              getMicros(fault, "for_s", DEFAULT_FAULT_SECONDS),
              action,
              fault.getEnum("target", Fault.Target.class),
              fault.getInt("count", 1, RecordIds.MAX_CLIENT_COUNT, 1),
              action == Fault.Action.DELAY
                  ? Math.round(fault.getNumber("delay_ms", 0, MAX_DELAY_MILLIS) * 1000)
                  : 0,
              action == Fault.Action.STARVE ? fault.getNumber("stopped_share", 0, 1) : 0,
              false));
    }
    return List.copyOf(faults);
  }

  private static long getMicros(JsonFields fields, String name, double defaultSeconds) {
    return Math.round(
        fields.getNumber(name, 0, MAX_SECONDS, defaultSeconds) * Workload.MICROS_PER_SECOND);
  }

  private static long getRequiredMicros(JsonFields fields, String name, double minSeconds) {
    return Math.round(fields.getNumber(name, minSeconds, MAX_SECONDS) * Workload.MICROS_PER_SECOND);
  }
}
