package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.quota.QuotaAccount;
import io.tandemlog.server.kernel.quota.QuotaIndex;
import io.tandemlog.server.kernel.quota.QuotaTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the transactions of one loop against the node's quota accounts, one at a time. */
public final class QuotaGate {
  private final LoopContext context;
  private final CommitFrame.WriteVisitor writeCounter = this::countWrite;

  /** Those of the quotas that the last checked transaction touches. */
  private final List<Charge> charges = new ArrayList<>();

  private QuotaTable table = QuotaTable.EMPTY;

  /** By the index of the quota in {@link #table}. */
  private List<Charge> allCharges = List.of();

  private static final class Charge {
    final QuotaAccount account;
    long byteCount;
    long recordCount;
    long storedBytes;

    Charge(QuotaAccount account) {
      this.account = account;
    }
  }

  /** What a transaction was charged under one quota. */
  record Receipt(QuotaAccount account, long byteCount, long recordCount, long storedBytes) {}

  public QuotaGate(LoopContext context) {
    this.context = context;
  }

  /**
   * Returns null if the transaction in {@code frame} is within its quotas.
   *
   * <p>Only its leaders know whether an earlier copy has committed. A sender would never learn that
   * under a full quota, and must not wait for it behind a flood. So for such a transaction this
   * method returns the refusal, with which the leaders abort it unless they have another answer.
   *
   * @throws InvalidRequestException if the gateway refuses the transaction itself
   */
  @Nullable ErrorDetail checkTransaction(
      CommitFrame frame, boolean mayBeRetransmission, int chargedBytes)
      throws InvalidRequestException {
    collectCharges(frame);
    for (int i = 0; i < charges.size(); i++) {
      QuotaAccount account = charges.get(i).account;
      long nowNanos = context.loop().getNanos();
      ErrorDetail refusal =
          account.findRefusal(
              charges.get(i).recordCount > 0, context.cluster().getNodeCount(), nowNanos);
      if (refusal != null) {
        boolean needsLeaders =
            mayBeRetransmission || (frame.hasKey() && account.isStoredLimit(refusal));
        if (!needsLeaders || !account.tryForwardRefused(chargedBytes, nowNanos)) {
          throw new InvalidRequestException(refusal);
        }
        context.counters().increment("commit.forwarded_over_quota");
        return refusal;
      }
    }
    return null;
  }

  /**
   * Charges the last checked transaction, and returns the receipts if it has a key. One without a
   * record counts as one record.
   */
  List<Receipt> chargeTransaction(boolean hasKey) {
    List<Receipt> receipts = hasKey && !charges.isEmpty() ? new ArrayList<>(1) : List.of();
    for (int i = 0; i < charges.size(); i++) {
      Charge charge = charges.get(i);
      long recordCount = Math.max(1, charge.recordCount);
      charge.account.chargeTransaction(
          charge.byteCount, recordCount, charge.storedBytes, context.loop().getNanos());
      if (hasKey) {
        receipts.add(
            new Receipt(charge.account, charge.byteCount, recordCount, charge.storedBytes));
      }
    }
    return receipts;
  }

  /** Without this, each repeat of a batch would spend the rate on its committed lines again. */
  void refundDuplicate(List<Receipt> receipts) {
    for (Receipt receipt : receipts) {
      receipt.account.refundDuplicate(
          receipt.byteCount, receipt.recordCount, receipt.storedBytes, context.loop().getNanos());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void collectCharges(CommitFrame frame) {
    for (int i = 0; i < charges.size(); i++) {
      Charge charge = charges.get(i);
      charge.byteCount = 0;
      charge.recordCount = 0;
      charge.storedBytes = 0;
    }
    charges.clear();
    if (table != context.cluster().getQuotas()) {
      table = context.cluster().getQuotas();
      allCharges = table.accounts().stream().map(Charge::new).toList();
    }
    if (!allCharges.isEmpty()) {
      frame.visitWrites(writeCounter);
    }
  }

  private void countWrite(byte[] name, int recordCount, int storedBytes, int byteCount) {
    QuotaIndex index = table.index();
    for (int i = index.findInnermost(name); i != QuotaIndex.NONE; i = index.getParent(i)) {
      Charge charge = allCharges.get(i);
      if (charge.byteCount == 0) {
        charges.add(charge);
      }
      charge.byteCount += byteCount;
      charge.recordCount += recordCount;
      charge.storedBytes += storedBytes;
    }
  }
}
