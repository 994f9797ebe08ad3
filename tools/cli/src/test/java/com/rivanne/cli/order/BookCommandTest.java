package com.rivanne.cli.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Trade;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.protocol.Side;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class BookCommandTest {
  @Test
  void shouldPrintTheTimeOfAFollowedTrade() {
    StringWriter output = new StringWriter();
    String[] columns = BookCommand.EVENT_COLUMNS.toArray(String[]::new);
    try (var rows = OutputFormat.CSV.openRowWriter(new PrintWriter(output), columns)) {
      new BookCommand.EventPrinter(rows)
          .onTrade(new Trade("ABC", 1, Side.BUY, BigDecimal.TEN, 60, Instant.EPOCH));
    }

    assertThat(output.toString().lines())
        .containsExactly(
            "instrument,event,sequence,side,price,quantity,time",
            "ABC,trade,1,buy,10,60,1970-01-01T00:00:00.000000Z");
  }
}
