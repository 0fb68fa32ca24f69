package io.tandemlog.server.kernel.quota;

import io.tandemlog.server.kernel.schema.QuotaBalancesProto;
import io.tandemlog.server.kernel.schema.QuotaReportProto;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A node's accounts of the quotas in one version of the policy. Loop 0 calls its methods. */
public record QuotaTable(long policyVersion, QuotaIndex index, List<QuotaAccount> accounts) {
  public static final QuotaTable EMPTY = new QuotaTable(0, new QuotaIndex(List.of()), List.of());

  /**
   * Returns the table of another version, which keeps the accounts of the unchanged quotas.
   *
   * @param resumeListener gets an account at its first use after a pause, on any loop
   */
  public QuotaTable withRules(
      long version, List<QuotaRule> rules, Consumer<QuotaAccount> resumeListener, long nowNanos) {
    Map<String, QuotaAccount> accountsByPrefix = new HashMap<>();
    accounts.forEach(account -> accountsByPrefix.put(account.rule.prefix(), account));
    List<QuotaAccount> newAccounts = new ArrayList<>();
    for (QuotaRule rule : rules) {
      QuotaAccount previous = accountsByPrefix.get(rule.prefix());
      if (previous != null && previous.rule.equals(rule)) {
        newAccounts.add(previous);
      } else {
        QuotaAccount account = new QuotaAccount(rule, resumeListener, nowNanos);
        account.setFull(previous != null && previous.isFull() && rule.isFullAfter(previous.rule));
        newAccounts.add(account);
      }
    }
    return new QuotaTable(version, new QuotaIndex(rules), List.copyOf(newAccounts));
  }

  /** Applies only the differences between the two sets, because the leader's answers are newer. */
  public void adoptFullPrefixes(Set<String> previousPrefixes, Set<String> prefixes) {
    for (QuotaAccount account : accounts) {
      boolean isFull = prefixes.contains(account.rule.prefix());
      if (isFull != previousPrefixes.contains(account.rule.prefix())) {
        account.setFull(isFull);
      }
    }
  }

  /** Takes the unreported use of the accounts that {@code filter} accepts. */
  public QuotaReportProto createReport(Predicate<QuotaAccount> filter, long nowNanos) {
    QuotaReportProto.Builder report = QuotaReportProto.newBuilder().setPolicyVersion(policyVersion);
    for (int i = 0; i < accounts.size(); i++) {
      if (filter.test(accounts.get(i))) {
        accounts.get(i).reportUse(report, i, nowNanos);
      }
    }
    return report.build();
  }

  public void adoptBalances(QuotaBalancesProto answer, long nowNanos) {
    if (answer.getPolicyVersion() != policyVersion) {
      return;
    }
    for (QuotaBalancesProto.Balance balance : answer.getBalancesList()) {
      if (isIndex(balance.getIndex())) {
        accounts.get(balance.getIndex()).adoptBalance(balance, nowNanos);
      }
    }
    BitSet fullIndexes = new BitSet();
    answer.getFullIndexesList().stream().filter(this::isIndex).forEach(fullIndexes::set);
    for (int i = 0; i < accounts.size(); i++) {
      if (fullIndexes.get(i) || answer.getIsMeasured()) {
        accounts.get(i).setFull(fullIndexes.get(i));
      }
    }
  }

  private boolean isIndex(int value) {
    return value >= 0 && value < accounts.size();
  }
}
