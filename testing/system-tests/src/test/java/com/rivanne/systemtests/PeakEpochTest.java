package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.Net;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * F2 as far as a test can show it on any machine: an epoch of peak size settles exactly, and leaves
 * no backlog. Whether a machine sustains ten of them a second is for {@code load} to measure.
 */
class PeakEpochTest extends UpFixture {
  private static final int FILL_COUNT = 300_000;

  @Test
  void shouldSettleEpochOf300000FillsAndCatchUp() throws Exception {
    StringBuilder rows = new StringBuilder();
    for (int index = 1; index <= FILL_COUNT; index++) {
      int firm = 1 + index % ClusterFixture.FIRM_COUNT;
      rows.append(firm + "," + index + ",new,RV0001,sell,limit,day," + (1 + index % 97) + ",1,\n");
    }
    // One order's fills share an epoch, however slow the machine is.
    rows.append("1,sweep,new,RV0001,buy,market,ioc,," + FILL_COUNT + ",\n");
    commands.runInProcess("up").assertSuccess();

    commands.runInProcess("replay --timeout 300", writeOrderFile(rows.toString())).assertSuccess();

    List<CsvRow> fills = commands.readFills();
    long epoch = fills.getFirst().getLong("epoch");
    assertThat(fills).hasSize(FILL_COUNT).allMatch(fill -> fill.getLong("epoch") == epoch);
    List<Net> nets = commands.readNets(1, epoch + 1);
    assertThat(nets).hasSize(2 * ClusterFixture.FIRM_COUNT);
    NetsModel.assertNetsMatchFills(nets, fills);
    waitForValue(
        "settlement catches up",
        () -> commands.runInProcess("status --format json").parseJson().get("problems"),
        JsonNode::isEmpty);
    commands.assertAuditPasses();
  }
}
