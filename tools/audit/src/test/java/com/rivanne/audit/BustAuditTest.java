package com.rivanne.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.Fill;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The history has one trade: firm 1 buys 200 at 15 from firm 2 in epoch 70. */
class BustAuditTest {
  private final List<String> differences = new ArrayList<>();
  private final BustAudit audit = new BustAudit(differences::add);

  @ParameterizedTest
  @CsvSource({
    "950, 1, 200, 1,",
    "950, 1, 199, 1, has other terms",
    "70, 1, 200, 1, does not follow",
    "950, 2, 200, 1, follows no fill",
    "950, 1, 200, 2, follows no fill",
    "950, 1, 200, 0, the history lacks it"
  })
  void shouldCompareABustWithItsFill(
      long epoch, long sequence, long quantity, int eventCount, String expectedDifference) {
    var busted =
        new BustedFill(
            1,
            0,
            sequence,
            70,
            15,
            quantity,
            0,
            new BustedFill.Party(1, 1, "b", 3),
            new BustedFill.Party(2, 2, "s", 4));
    Bust bust = new Bust(5, 2, epoch, 0, busted, "test", 0, 0, 0);
    Fill row = new Fill();
    row.setBust(bust);
    audit.addListedBust(row);
    row.setPosition(1, 70, 0, 1);
    row.setTrade(15, 200, Side.BUY);

    assertThat(audit.checkTrade(row)).isEqualTo(sequence == 1);
    Collections.nCopies(eventCount, bust).forEach(audit::checkBust);
    audit.reportMissingBusts();

    if (expectedDifference == null) {
      assertThat(differences).isEmpty();
    } else {
      assertThat(differences).anyMatch(difference -> difference.contains(expectedDifference));
    }
  }
}
