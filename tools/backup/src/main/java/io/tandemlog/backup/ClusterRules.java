package io.tandemlog.backup;

import io.tandemlog.archive.schema.BackupManifest;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Copies the cluster's retention rules and key window to a manifest and back, through its ordinary
 * commands.
 */
record ClusterRules(BackupContext context) {
  private static final String RETENTION = "retention";
  private static final String WINDOWS = "windows";
  private static final String KEY_WINDOW = "key_window_ms";

  CompletableFuture<BackupManifest> addRules(BackupManifest manifest) {
    return listRules()
        .thenApply(
            rules ->
                manifest.toBuilder()
                    .addAllRetentionRules(rules.stream().map(JsonNode::toString).toList())
                    .build());
  }

  /** Fails if the cluster has a rule that the backup lacks, which could trim restored records. */
  CompletableFuture<?> checkNoOtherRules(BackupManifest manifest) {
    List<JsonNode> expectedRules = parseRules(manifest);
    return listRules()
        .thenAccept(
            rules -> {
              for (JsonNode rule : rules) {
                if (!expectedRules.contains(rule)) {
                  throw new BackupException(
                      "the cluster has a retention rule for \""
                          + getPrefix(rule)
                          + "\" that the backup lacks; remove it with \"tandem retention set --off\"");
                }
              }
            });
  }

  /** A shorter window would forget restored keys that the old cluster still recognized. */
  CompletableFuture<?> raiseKeyWindow(BackupManifest manifest) {
    ObjectNode arguments = JsonMapper.shared().createObjectNode();
    return context
        .runCommand(WINDOWS, arguments)
        .thenCompose(
            windows ->
                windows.path(KEY_WINDOW).asLong() >= manifest.getKeyWindowMillis()
                    ? CompletableFuture.completedFuture(windows)
                    : context.runCommand(
                        WINDOWS, arguments.put(KEY_WINDOW, manifest.getKeyWindowMillis())));
  }

  /** Longer prefixes go first, or a shorter one could trim streams that another rule keeps. */
  CompletableFuture<?> restoreRules(BackupManifest manifest) {
    List<JsonNode> rules =
        parseRules(manifest).stream()
            .sorted(Comparator.comparingInt(rule -> -getPrefix(rule).length()))
            .toList();
    return TaskPool.runForEach(
        rules,
        1,
        rule -> {
          ObjectNode arguments =
              JsonMapper.shared()
                  .createObjectNode()
                  .put("literal_prefix", true)
                  .put("replace", true);
          rule.forEachEntry(
              (name, value) -> {
                if (!value.isNumber() || value.asLong() != 0) {
                  arguments.set(name, value);
                }
              });
          return context.runCommand(RETENTION, arguments);
        });
  }

  private CompletableFuture<List<JsonNode>> listRules() {
    return context
        .runCommand(RETENTION, JsonMapper.shared().createObjectNode())
        .thenApply(
            result ->
                result
                    .path("rules")
                    .valueStream()
                    .filter(rule -> !rule.has("superseded"))
                    .toList());
  }

  private static List<JsonNode> parseRules(BackupManifest manifest) {
    return manifest.getRetentionRulesList().stream().map(JsonMapper.shared()::readTree).toList();
  }

  private static String getPrefix(JsonNode rule) {
    return rule.path("prefix").asString();
  }
}
