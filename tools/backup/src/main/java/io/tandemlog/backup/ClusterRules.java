package io.tandemlog.backup;

import io.tandemlog.archive.schema.BackupManifest;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Copies the cluster's retention rules, quotas and key window to a manifest and back, through its
 * ordinary commands.
 */
record ClusterRules(BackupContext context) {
  private static final String RETENTION = "retention";
  private static final String ARCHIVE_AFTER = "archive_after_s";
  private static final String QUOTA = "quota";
  private static final String WINDOWS = "windows";
  private static final String KEY_WINDOW = "key_window_ms";

  CompletableFuture<BackupManifest> addRules(BackupManifest manifest) {
    return listRules()
        .thenApply(
            rules ->
                manifest.toBuilder()
                    .addAllRetentionRules(rules.stream().map(JsonNode::toString).toList())
                    .build())
        .thenCompose(this::addQuotas);
  }

  private CompletableFuture<BackupManifest> addQuotas(BackupManifest manifest) {
    return context
        .runCommand(QUOTA, JsonMapper.shared().createObjectNode())
        .thenApply(
            result ->
                manifest.toBuilder()
                    .addAllQuotas(
                        result
                            .path("quotas")
                            .valueStream()
                            .map(quota -> quota.asObject().without("usage").toString())
                            .toList())
                    .build());
  }

  CompletableFuture<?> restoreQuotas(BackupManifest manifest) {
    return TaskPool.runForEach(
        manifest.getQuotasList(),
        1,
        quota ->
            context.runCommand(
                QUOTA, JsonMapper.shared().readTree(quota).asObject().put("literal_prefix", true)));
  }

  /** Fails if the cluster has a rule that the backup lacks, which could trim restored records. */
  CompletableFuture<?> checkNoOtherRules(BackupManifest manifest) {
    // An interrupted restore has set each rule with or without its other limits.
    List<ObjectNode> expectedRules =
        Stream.<Predicate<String>>of(
                _ -> true, ARCHIVE_AFTER::equals, Predicate.not(ARCHIVE_AFTER::equals))
            .flatMap(filter -> parseRules(manifest, filter).stream())
            .toList();
    return listRules()
        .thenAccept(
            rules -> {
              for (JsonNode rule : rules) {
                if (!expectedRules.contains(selectLimits(rule, _ -> true))) {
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

  /** Lets old records leave the disks while they are restored, and trims nothing. */
  CompletableFuture<?> startArchiving(BackupManifest manifest, boolean hasArchive) {
    List<ObjectNode> rules = parseRules(manifest, ARCHIVE_AFTER::equals);
    boolean isArchived = rules.stream().anyMatch(rule -> rule.has(ARCHIVE_AFTER));
    if (isArchived && !hasArchive) {
      context
          .progress()
          .onNotice(
              "this cluster lacks the setting archive-url, so its rules get no --archive-after, and all records stay on its disks");
    }
    return setRules(isArchived && hasArchive ? rules : List.of());
  }

  CompletableFuture<?> restoreRules(BackupManifest manifest, boolean hasArchive) {
    return setRules(parseRules(manifest, limit -> hasArchive || !limit.equals(ARCHIVE_AFTER)));
  }

  /** Longer prefixes go first, or a shorter one could trim streams that another rule keeps. */
  private CompletableFuture<?> setRules(List<ObjectNode> rules) {
    return TaskPool.runForEach(
        rules.stream().sorted(Comparator.comparingInt(rule -> -getPrefix(rule).length())).toList(),
        1,
        rule ->
            context.runCommand(RETENTION, rule.put("literal_prefix", true).put("replace", true)));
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

  private static List<ObjectNode> parseRules(
      BackupManifest manifest, Predicate<String> limitFilter) {
    return manifest.getRetentionRulesList().stream()
        .map(rule -> selectLimits(JsonMapper.shared().readTree(rule), limitFilter))
        .toList();
  }

  /** Returns the rule's prefix, and the limits that are on and pass {@code limitFilter}. */
  private static ObjectNode selectLimits(JsonNode rule, Predicate<String> limitFilter) {
    ObjectNode selected = JsonMapper.shared().createObjectNode();
    rule.forEachEntry(
        (name, value) -> {
          if (!value.isNumber() || (value.asLong() != 0 && limitFilter.test(name))) {
            selected.set(name, value);
          }
        });
    return selected;
  }

  private static String getPrefix(JsonNode rule) {
    return rule.path("prefix").asString();
  }
}
