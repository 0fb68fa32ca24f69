package io.tandemlog.server.partition.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.quota.QuotaIndex;
import io.tandemlog.server.kernel.quota.QuotaRule;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the ranges of random rules and quotas with a search of all prefixes. */
class QuotaRangeTest {
  /** The last two have another order in UTF-16 than in UTF-8. */
  private static final List<String> CHARACTERS = List.of("a", "b", "\uFFFD", "\uD83D\uDE00");

  private final Random random = new Random(1);

  @Test
  void eachNameCountsForExactlyItsQuotasAndKeepsItsRule() {
    for (int round = 0; round < 500; round++) {
      RetentionPolicy policy = RetentionPolicy.EMPTY;
      for (int count = random.nextInt(6); count > 0; count--) {
        String prefix = createName(3);
        policy =
            policy
                .withRule(prefix, new RetentionRule(prefix, random.nextInt(3), 0, 0))
                .withQuota(new QuotaRule(createName(3), 1, 0, random.nextInt(3)));
      }
      for (int index = 0; index < 20; index++) {
        checkName(policy, createName(4) + "a");
      }
    }
  }

  private static void checkName(RetentionPolicy policy, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    StoredQuotas quotas = new StoredQuotas(policy);
    long[] counts = new long[quotas.rules.size()];
    long maxAgeMicros = 0;
    for (var entry : NameRange.listRanges(policy).entrySet()) {
      NameRange range = entry.getKey();
      if (Arrays.compareUnsigned(range.start().getBytes(), bytes) <= 0
          && Arrays.compareUnsigned(bytes, range.end().getBytes()) < 0) {
        maxAgeMicros += entry.getValue().maxAgeMicros();
        int quotaIndex = quotas.findForRange(range.start().getBytes());
        assertThat(quotaIndex).isEqualTo(quotas.findInnermost(bytes));
        if (quotaIndex != QuotaIndex.NONE) {
          counts[quotaIndex]++;
        }
      }
    }
    quotas.addToParents(counts);

    RetentionRule rule = policy.findMatchingRule(name);
    assertThat(maxAgeMicros).isEqualTo(rule == null ? 0 : rule.maxAgeMicros());
    assertThat(counts)
        .as("%s under %s", name, policy)
        .isEqualTo(
            quotas.rules.stream()
                .mapToLong(quota -> name.startsWith(quota.prefix()) ? 1 : 0)
                .toArray());
  }

  private String createName(int maxLength) {
    return random
        .ints(random.nextInt(maxLength + 1), 0, CHARACTERS.size())
        .mapToObj(CHARACTERS::get)
        .collect(Collectors.joining());
  }
}
