package com.rivanne.audit;

import static com.rivanne.clustertestkit.ScriptedCluster.encodeGroup;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.ChangeCommand.BookSplit.Transfer;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.codec.ByteWriter;
import com.rivanne.operator.read.LedgerReader;
import com.rivanne.protocol.FirmSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SplitAuditTest {
  private static final long EPOCH = 8;

  /** Firms 1 to 3 and the venue account hold 5, 6, -9 and -2 shares before the split's epoch. */
  private static final class Balances implements LedgerReader {
    @Override
    public CompletableFuture<BalancesPage> readBalances(long epoch, int firstFirm, int lastFirm) {
      assertThat(epoch).isEqualTo(EPOCH - 1);
      ByteWriter rows = new ByteWriter();
      long[] positions = {5, 6, -9, -2};
      for (int index = 0; index < positions.length; index++) {
        rows.writeBytes(encodeGroup(index + 1, 100, 0, positions[index]));
      }
      return CompletableFuture.completedFuture(
          new BalancesPage(0, rows.toByteArray(), lastFirm + 1));
    }

    @Override
    public CompletableFuture<NetsPage> readPage(
        NetsPosition from, long throughEpoch, FirmSet firms, boolean includeSummaries) {
      throw new AssertionError("the check of a split reads no nets");
    }
  }

  @Test
  void shouldAcceptTruncatedPositionsInAnyNumberOfTransfers() {
    assertThat(
            runAudit(
                new Transfer(1, 2), new Transfer(2, 1), new Transfer(2, 2), new Transfer(3, -4)))
        .isEmpty();
  }

  @Test
  void shouldReportAMissingARoundedAndAnUnfoundedTransfer() {
    assertThat(runAudit(new Transfer(2, 3), new Transfer(3, -5), new Transfer(7, 1)))
        .containsExactly(
            "epoch 8, firm 1, AAA: the split moves 0 shares, but the position gives 2",
            "epoch 8, firm 3, AAA: the split moves -5 shares, but the position gives -4",
            "epoch 8, firm 7, AAA: the split moves 1 shares, but the position gives 0");
  }

  private static List<String> runAudit(Transfer... transfers) {
    AuditResults results = new AuditResults();
    SplitAudit audit = new SplitAudit(new Balances(), _ -> "AAA", results);
    for (Transfer transfer : transfers) {
      audit.addTransfer(
          new SplitTransfer(
              1,
              EPOCH,
              0,
              new SplitTransfer.Terms(0, 3, 2, 4),
              transfer.firm(),
              transfer.change()));
    }
    audit.checkSplits(EPOCH, Runnable::run).join();
    return results.createReport().findings().stream().map(Finding::description).toList();
  }
}
