package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.CreditUsage;
import com.rivanne.client.RivanneClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credit limits through each kind of client. Each test has its own firm. */
class CreditInterfacesTest extends SplitClusterFixture {

  @Test
  void shouldLimitAFirmThatHasTradedAndPrintItsBoundAndUsage() throws IOException {
    replayOrders("2,s,new,RV0001,sell,limit,day,10,30,", "1,a,new,RV0001,buy,limit,day,10,70,");

    assertThat(
            runCommand(
                    "firm limit 1 --max-gross-exposure 1000 --max-net-exposure 900.50 --shard-cap 50 --format csv")
                .getLines())
        .containsExactly(
            "control,firms,value",
            "max_gross_exposure,1,1000.0000",
            "gross_shard_cap,1,50.0000",
            "gross_exposure_bound,1,1000.0000",
            "max_net_exposure,1,900.5000",
            "net_shard_cap,1,50.0000",
            "net_exposure_bound,1,900.5000");
    assertThat(runCommand("controls --format csv").getLines())
        .contains("net_exposure_bound,,1,900.5000,all")
        // The firms of other tests can have the same bound.
        .anyMatch(line -> line.matches("gross_exposure_bound,,(1|\"1,.*\"),1000\\.0000,all"));
    assertThat(
            replayOrders(
                "1,b,new,RV0002,buy,limit,day,1,201,",
                "1,c,new,RV0002,sell,limit,day,1,301,",
                "1,d,new,RV0002,sell,limit,day,1,300,"))
        .extracting(row -> row.getText("result"), row -> row.getText("reason"))
        .containsExactly(
            tuple("rejected", "credit_limit"),
            tuple("rejected", "credit_limit"),
            tuple("accepted", ""));
    assertThat(runCommand("firm usage 1 --format csv").getLines())
        .containsExactly(
            "firm,gross_exposure,max_gross_exposure,net_exposure,max_net_exposure,long_exposure,short_exposure,used_percent",
            "1,1000.0000,1000.0000,700.0000,900.5000,700.0000,0.0000,100.00");

    runCommand("firm limit 1 --max-gross-exposure none --max-net-exposure none");
    assertThat(runCommand("firm usage 1").stderr()).contains("no credit limit is set for firms 1");
  }

  @Test
  void shouldServeTheUsageAndTheWarningsOfItsOwnFirmOverHttp() throws Exception {
    ApiClient api = cluster.connectFirm(3);
    String order =
        "{'instrument':'RV0003','client_order_id':'%s','side':'buy','price':'1','quantity':%d}";
    assertThat(api.sendGet("/v1/credit").assertStatus(200).get("gross_exposure").isNull()).isTrue();
    runCommand("firm limit 3-5 --max-gross-exposure 1000");
    replayOrders("4,a,new,RV0003,buy,limit,day,1,990,", "5,a,new,RV0003,buy,limit,day,1,800,");

    api.sendPost("/v1/orders", order.formatted("a", 850)).assertStatus(200);

    assertThat(
            api.sendPost("/v1/orders", order.formatted("b", 151))
                .assertStatus(422)
                .get("reason")
                .asText())
        .isEqualTo("credit_limit");
    JsonNode usage = api.sendGet("/v1/credit").assertStatus(200);
    assertThat(usage.get("used_percent").asText()).isEqualTo("85.00");
    assertThat(api.sendGet("/v1/credit?firm=4").assertError(403)).contains("firm 4");
    assertThat(
            Polling.waitForValue(
                "the warning appears",
                () -> api.sendGet("/v1/credit/warnings").assertStatus(200).get("firms"),
                firms -> !firms.isEmpty()))
        .containsExactly(usage);
    assertThat(runCommand("firm usage 3-5 --above-percent 80 --format csv").parseCsv())
        .extracting(row -> row.getLong("firm"))
        .containsExactly(3L, 4L);
  }

  @Test
  void shouldGiveAJavaClientOnlyItsOwnUsage() throws IOException {
    runCommand("firm limit 6-7 --max-net-exposure 500");
    replayOrders("6,a,new,RV0004,sell,limit,day,2,100,", "6,b,new,RV0005,sell,limit,day,2,50,");

    try (RivanneClient client =
        RivanneClient.connect(cluster.issueCredential("java", "--firms 6,8"), ClientOptions.DEFAULT)
            .join()) {
      BigDecimal sold = new BigDecimal("300.0000");
      assertThat(client.queryCreditUsage(6).join())
          .contains(
              new CreditUsage(
                  6, sold, null, new BigDecimal("0.0000"), sold, new BigDecimal("500.0000")));
      assertThat(client.queryCreditUsage(8).join()).isEmpty();
      assertThatThrownBy(() -> client.queryCreditUsage(7).join())
          .hasMessageContaining("not_authorized");
    }
  }

  @Test
  void shouldAcceptAFixOrderAboveTheCapAndRejectOneAboveTheLimit() throws Exception {
    var credential = cluster.issueCredential("fix", "--firms 9");
    Path file = cluster.commands.clusterDirectory().resolve("credentials/fix.properties");
    List<String> messages = new ArrayList<>();
    runCommand("firm limit 9 --max-gross-exposure 1000 --shard-cap 1");

    try (var client =
        new PhiladelphiaClient(
            PhiladelphiaClient.readFixAddresses(file).getFirst(),
            credential,
            "FIX",
            "RIVANNE",
            message -> messages.add(message.toString()))) {
      client.sendMessage('D', 11, "a", 55, "RV0006", 54, 1, 40, 2, 44, "10", 38, 100);
      assertThat(receiveAnswer(client, messages, "a")).contains("150=0");
      client.sendMessage('D', 11, "b", 55, "RV0006", 54, 1, 40, 2, 44, "10", 38, 1);
      assertThat(receiveAnswer(client, messages, "b"))
          .contains("150=8", "103=3", "58=credit_limit");
    }
  }

  @Test
  void shouldPrintACapThatWaitsForALimit() {
    assertThat(runCommand("firm limit 30-31 --shard-cap 7 --format csv").getLines())
        .containsExactly("control,firms,value", "unused_shard_cap,30-31,7.0000");
    assertThat(runCommand("firm limit 30-31 --shard-cap default").stdout()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          10 --max-net-exposure 5 --max-gross-exposure 0 | --max-gross-exposure '0'
          10 --max-order-quantity 5 --max-net-exposure=-1 | --max-net-exposure '-1'
          10 --max-net-exposure 1,000 | --max-net-exposure '1,000'
          10 --max-net-exposure 0.00001 | --max-net-exposure '0.00001'
          10 --max-gross-exposure 100000000000001 | up to 100000000000000
          10 --max-gross-exposure 5 --shard-cap none | --shard-cap 'none'
          10-41 --max-gross-exposure 5 | '10-41'
          """)
  void shouldNameABadValueAndChangeNothing(String arguments, String expectedText) {
    String before = runCommand("controls").stdout();

    assertThat(cluster.commands.runInProcess("firm limit " + arguments).assertExitCode(2).stderr())
        .contains(expectedText);
    assertThat(runCommand("controls").stdout()).isEqualTo(before);
  }

  private static List<String> receiveAnswer(
      PhiladelphiaClient client, List<String> messages, String id) throws IOException {
    while (messages.isEmpty() || !messages.getLast().contains("|11=" + id + "|")) {
      client.flushOutput();
      client.receiveMessages();
    }
    return List.of(messages.getLast().split("\\|", -1));
  }

  private List<CsvRow> replayOrders(String... rows) throws IOException {
    return runCommand(
            "replay --timeout 120", UpFixture.writeOrderFile(directory, String.join("\n", rows)))
        .parseCsv();
  }
}
