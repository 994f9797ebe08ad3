package com.rivanne.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.history.Fill;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.Side;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClosingPriceAuditTest {
  private static final List<InstrumentConfig> INSTRUMENTS =
      List.of(new InstrumentConfig(0, "AAA", 1, 0), new InstrumentConfig(1, "BBB", 1, 0));

  /** AAA trades at 100 in an auction, and then at 110. */
  @ParameterizedTest
  @CsvSource({
    "0, 100, AUCTION, 0",
    "0, 110, AUCTION, 1",
    "0, 110, LAST_TRADE, 0",
    "0, 100, LAST_TRADE, 1",
    "0, 110, PREVIOUS_CLOSE, 1",
    "1, 110, PREVIOUS_CLOSE, 1"
  })
  void shouldFindAClosingPriceThatTheFillsContradict(
      int instrumentId, long price, ClosingPriceSource source, int expectedCount) {
    var audit =
        new ClosingPriceAudit(
            INSTRUMENTS,
            List.of(new InstrumentClose(instrumentId, new ClosingPrice(price, source))));
    Fill fill = new Fill();
    fill.setTrade(100, 1, null);
    audit.addFill(fill);
    fill.setTrade(110, 1, Side.BUY);
    audit.addFill(fill);
    AuditResults results = new AuditResults();

    audit.reportDifferences(results);

    assertThat(results.createReport().findings())
        .hasSize(expectedCount)
        .allMatch(finding -> finding.description().contains("closing price of AAA"));
  }
}
