package com.rivanne.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.Fill;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillsByFirmTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 1 << 20})
  void shouldKeepEachFirmsFillsInOrderAcrossChunks(int maxBufferedBytes) throws IOException {
    try (FillsByFirm fills = new FillsByFirm(directory.resolve("fills"), maxBufferedBytes)) {
      fills.addFill(createFill(1, 2, 1));
      fills.addFill(createFill(2, 2, 2));
      fills.addFill(createFill(3, 1, 3));
      fills.addFill(createFill(2, 1, 4));
      fills.flushBuffers();

      assertThat(readQuantities(fills, 1)).containsExactly(1L, 3L, 4L);
      assertThat(readQuantities(fills, 2)).containsExactly(1L, 2L, 4L);
      assertThat(readQuantities(fills, 4)).isEmpty();
    }
    assertThat(directory).isEmptyDirectory();
  }

  private static Fill createFill(int buyFirm, int sellFirm, long quantity) {
    Fill fill = new Fill();
    fill.setPosition(1, 1, 0, 1);
    fill.setTrade(100, quantity, Side.BUY);
    fill.setParty(Side.BUY, buyFirm, ClientOrderId.of("b"));
    fill.setParty(Side.SELL, sellFirm, ClientOrderId.of("s"));
    return fill;
  }

  private static List<Long> readQuantities(FillsByFirm fills, int firm) {
    List<Long> quantities = new ArrayList<>();
    fills.readFills(firm, fill -> quantities.add(fill.getQuantity()));
    return quantities;
  }
}
