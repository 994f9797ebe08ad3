package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;

/**
 * Every main command from {@code up} to {@code down}. To save start-up time, only some run as
 * processes of their own.
 */
class CommandLineTest extends UpFixture {
  private static final String ORDERS =
      """
      1,S-1,new,RV0001,sell,limit,day,10.00,100,
      2,007,new,RV0001,sell,limit,day,10.50,100,
      3,B-1,new,RV0001,buy,limit,ioc,11.00,130,
      3,B-2,new,RV0001,buy,limit,fok,11.00,500,
      2,7,replace,RV0001,sell,limit,day,10.25,50,007
      4,B-3,new,RV0001,buy,market,ioc,,5,
      1,C-1,cancel,RV0001,,,,,,S-1
      1,S-2,new,RV0002,sell,limit,day,10.005,1,
      """;

  @Test
  void shouldKeepCommandFormatsAndExitCodes() throws Exception {
    commands.runAsProcess("status").assertExitCode(2);
    assertThat(commands.runAsProcess("up").assertSuccess().stdout()).isEmpty();
    checkStatus();
    checkAppendedRowOfFirstStart();
    checkMalformedInput();
    checkReplay();
    checkFillsAndNets();
    checkSingleOrders();
    checkLoad();
    checkControls();
    checkRecordingOfUsedBook();
    checkStoppedNode();
    checkStoppedCluster();
    commands.runAsProcess("up").assertSuccess();
    assertThat(queryOrder("--firm 1 --client-order-id S-1").at("/0/status").asText())
        .isEqualTo("filled");
    assertThat(commands.runInProcess("controls --format csv").assertSuccess().getLines())
        .containsExactly(
            "control,instrument,firms,value,shards",
            "halted,NEW,,,32",
            "blocked,,40001,,all",
            "max_order_value,,all,99.5000,all");
    commands.runAsProcess("audit").assertSuccess();
    checkUnrecordedAddition();
  }

  /** A directory without a layout file, such as a new bundle, records every row at its start. */
  private void checkAppendedRowOfFirstStart() throws Exception {
    Path instrumentFile = directory.resolve("cluster/cluster-instruments.csv");
    String initialRows = Files.readString(instrumentFile);
    Files.delete(directory.resolve("cluster/.layout"));
    Files.writeString(instrumentFile, initialRows + "PLANNED,0.5,32\n");
    commands.runAsProcess("up").assertSuccess();

    Files.writeString(instrumentFile, initialRows);

    commands.runAsProcess("up").assertSuccess();
  }

  /** Release 0.2.0 wrote an addition to the instrument file, but not to the layout file. */
  private void checkUnrecordedAddition() throws Exception {
    Path instrumentFile = directory.resolve("cluster/cluster-instruments.csv");
    Path layoutFile = directory.resolve("cluster/.layout");
    String initialRows = Files.readString(instrumentFile);
    Files.write(
        layoutFile,
        Files.readAllLines(layoutFile).stream().filter(line -> !line.contains(" NEW ")).toList());
    Files.writeString(instrumentFile, initialRows + "NEW,0.5,32\n");
    commands.runAsProcess("up").assertSuccess();

    Files.writeString(instrumentFile, initialRows + "RENAMED,0.5,32\n");

    assertThat(commands.runAsProcess("up").assertExitCode(2).stderr()).contains("is NEW on shard");
  }

  private void checkControls() throws Exception {
    Path instrumentFile = directory.resolve("cluster/cluster-instruments.csv");
    String instruments = Files.readString(instrumentFile);
    for (String command :
        List.of(
            "firm add 40001",
            "firm add 40001",
            "instrument add NEW --tick-size 0.5",
            "instrument add NEW --tick-size 0.50",
            "firm limit all --max-order-value 99.5")) {
      commands.runInProcess(command).assertSuccess();
    }
    // As on a machine whose copy predates the addition.
    Files.writeString(instrumentFile, instruments);
    for (String command :
        List.of(
            "firm add 40003",
            "firm block 40002",
            "firm limit 1 --max-order-rate 1,000",
            "instrument add new --tick-size 0.5",
            "instrument halt NEW MISSING")) {
      commands.runInProcess(command).assertExitCode(2);
    }

    assertThat(
            replayReasons(
                """
                40001,1,new,NEW,buy,limit,day,9.5,10,
                40001,2,new,NEW,buy,limit,day,10,10,
                40001,3,new,NEW,sell,limit,day,20,1,
                40001,4,mass_cancel,,sell,,,,,
                40001,5,cancel,NEW,,,,,,3
                1,6,new,NEW,sell,market,ioc,,4,
                """))
        .containsExactly("", "firm_value_limit", "", "", "order_not_live", "");
    assertThat(commands.runInProcess("fills --instrument NEW --format csv").parseCsv()).hasSize(1);
    assertThat(commands.runInProcess("firm block 40001").assertSuccess().stderr())
        .contains("orders cancelled: 1");
    commands.runInProcess("instrument halt new").assertSuccess();
    assertThat(
            replayReasons(
                "40001,7,new,RV0001,buy,limit,day,1,1,\n1,8,new,NEW,buy,limit,day,1,1,\n"))
        .containsExactly("firm_blocked", "instrument_halted");
    commands.runInProcess("order mass-cancel --firm 40001 --client-order-id 9").assertSuccess();
  }

  private List<String> replayReasons(String rows) throws Exception {
    return commands
        .runInProcess("replay --format json", writeOrderFile(rows))
        .assertSuccess()
        .parseJson()
        .findValuesAsText("reason");
  }

  private void checkStatus() throws Exception {
    JsonNode status = readStatus();
    assertThat(status.get("settled_epoch").longValue()).isPositive();
    assertThat(status.at("/ledger/leader").textValue()).startsWith("ledger-");
    assertThat(status.get("nodes").findValuesAsText("role"))
        .containsExactly(
            "matching",
            "matching",
            "matching",
            "ledger",
            "ledger",
            "ledger",
            "ledger",
            "ledger",
            "gateway",
            "gateway");
    for (JsonNode node : status.get("nodes")) {
      assertThat(node.get("state").textValue()).isEqualTo("up");
      assertThat(ProcessHandle.of(node.get("pid").longValue())).isPresent();
      assertThat(Path.of(node.get("data_directory").textValue())).isDirectory();
    }
    assertThat(status.get("shards")).hasSize(64);
    for (JsonNode shard : status.get("shards")) {
      assertThat(shard.get("replicas")).hasSize(3);
      assertThat(shard.has("leader")).isTrue();
      assertThat(shard.get("open_epoch").longValue()).isPositive();
    }
  }

  private void checkMalformedInput() throws Exception {
    Path file = writeOrderFile(ORDERS + "1,X,new,RV0001,sideways,limit,day,1,1,\n");
    CommandOutput output = commands.runAsProcess("replay", file).assertExitCode(2);
    assertThat(output.stdout()).isEmpty();
    assertThat(output.stderr()).contains("line 10", "column 5", "sideways");
    assertThat(queryOrder("--firm 1 --client-order-id S-1")).hasToString("[]");
    commands.runInProcess("fills --format xml").assertExitCode(2);
  }

  private void checkReplay() throws Exception {
    Path file = writeOrderFile(ORDERS);
    CommandOutput output = commands.runAsProcess("replay", file).assertSuccess();
    assertThat(output.getLines())
        .map(line -> line.replaceFirst(",\\d+$", ",ID"))
        .containsExactly(
            "firm,client_order_id,instrument,result,reason,order_id",
            "1,S-1,RV0001,accepted,,ID",
            "2,007,RV0001,accepted,,ID",
            "3,B-1,RV0001,accepted,,ID",
            "3,B-2,RV0001,accepted,,ID",
            "2,7,RV0001,accepted,,ID",
            "4,B-3,RV0001,accepted,,ID",
            "1,C-1,RV0001,rejected,order_not_live,",
            "1,S-2,RV0002,rejected,price_off_tick,");
    assertThat(
            commands.runInProcess("replay --rate 100 --timeout 60", file).assertSuccess().stdout())
        .isEqualTo(output.stdout());
  }

  private void checkFillsAndNets() throws Exception {
    CommandOutput fills =
        commands.runAsProcess("fills --instrument RV0001 --format csv").assertSuccess();
    assertThat(fills.getLines())
        .map(line -> line.replaceFirst("^(\\w+,\\d+),\\d+", "$1,EPOCH"))
        .map(line -> line.replaceFirst(",20\\d\\d-\\d\\d-\\d\\dT[\\d:]{8}\\.\\d{6}Z$", ",TIME"))
        .containsExactly(
            "instrument,sequence,epoch,price,quantity,aggressor_side,"
                + "buy_firm,buy_client_order_id,sell_firm,sell_client_order_id,time",
            "RV0001,1,EPOCH,10.0000,100,buy,3,B-1,1,S-1,TIME",
            "RV0001,2,EPOCH,10.5000,30,buy,3,B-1,2,007,TIME",
            "RV0001,3,EPOCH,10.2500,5,buy,4,B-3,2,7,TIME");
    assertThat(Instant.parse(fills.parseCsv().getLast().getText("time")))
        .isBetween(Instant.now().minus(Duration.ofHours(1)), Instant.now());
    JsonNode firmFills =
        commands.runInProcess("fills --firm 2 --format json").assertSuccess().parseJson();
    assertThat(firmFills.findValuesAsText("sell_client_order_id")).containsExactly("007", "7");

    long lastEpoch = fills.parseCsv().getLast().getLong("epoch");
    assertThat(
            commands
                .runInProcess("nets --firm 4 --format csv --to-epoch", lastEpoch)
                .assertSuccess()
                .getLines())
        .startsWith("epoch,firm,asset,change")
        .hasSize(3)
        .contains(lastEpoch + ",4,CASH,-51.2500", lastEpoch + ",4,RV0001,5");
    assertThat(commands.runInProcess("nets --firm 4 --format table").assertSuccess().stdout())
        .containsPattern("CASH +-51.2500");
    NetsModel.assertNetsMatchFills(commands.readNets(1, lastEpoch), fills.parseCsv());
  }

  private void checkSingleOrders() throws Exception {
    JsonNode submitted =
        sendOrder("submit --client-order-id A-1 --side buy --price 9 --quantity 10", 0);
    sendOrder(
        "replace --client-order-id A-2 --original-client-order-id A-1"
            + " --side buy --price 8 --quantity 10",
        0);
    sendOrder("cancel --client-order-id A-3 --original-client-order-id A-2", 0);
    JsonNode conflicting =
        sendOrder("submit --client-order-id A-1 --side buy --price 9 --quantity 11", 1);
    assertThat(conflicting.findValue("result").textValue()).isEqualTo("rejected");

    JsonNode matches =
        queryOrder("--firm 5 --order-id " + submitted.findValue("order_id").asText());
    assertThat(matches).hasSize(1);
    assertThat(matches.at("/0/instrument").textValue()).isEqualTo("RV0003");
    assertThat(matches.at("/0/order_id")).isEqualTo(submitted.findValue("order_id"));
    assertThat(matches.at("/0/status").textValue()).isEqualTo("cancelled");
    assertThat(matches.at("/0/filled_quantity")).hasToString("0");
  }

  private void checkLoad() throws Exception {
    JsonNode report =
        commands
            .runAsProcess(
                "load open --rate 1000 --seed 1 --duration 1 --resting-orders 1000 --connections 4")
            .assertSuccess()
            .parseJson();
    assertThat(report.get("verified").booleanValue()).isTrue();
    assertThat(
            List.of(
                "offered_rate",
                "achieved_rate",
                "fills_per_request",
                "refused_count",
                "unknown_count",
                "ack_p50_ms",
                "ack_p99_ms",
                "ack_p999_ms",
                "ack_max_ms",
                "worst_shard_ack_p99_ms",
                "settle_p99_ms",
                "max_lag_epochs"))
        .allMatch(field -> report.path(field).isNumber());
  }

  private void checkRecordingOfUsedBook() throws Exception {
    Path file = directory.resolve("run.jsonl.gz");
    assertThat(replayReasons("1,resting,new,RV2400,buy,limit,day,0.01,1,\n")).containsExactly("");

    assertThat(commands.runInProcess("record --duration 1", file).assertExitCode(1).stderr())
        .contains("has resting orders");
    assertThat(file).doesNotExist();
  }

  private void checkStoppedNode() throws Exception {
    commands.runInProcess("down ledger-5").assertSuccess();
    JsonNode node = readStatus().at("/nodes/7");
    assertThat(node.get("state").textValue()).isEqualTo("down");
    assertThat(commands.runInProcess("audit --timeout 1").assertExitCode(1).stderr())
        .contains("Not checked");
    PathUtils.cleanDirectory(Path.of(node.get("data_directory").textValue()));
    commands.runAsProcess("up ledger-5").assertSuccess();
  }

  private void checkStoppedCluster() throws Exception {
    commands.runAsProcess("down").assertSuccess();
    JsonNode status = readStatus();
    assertThat(status.get("nodes").findValuesAsText("state")).containsOnly("down");
    assertThat(status.findValues("leader")).hasSize(65).allMatch(JsonNode::isNull);
    commands
        .runInProcess("order query --firm 1 --client-order-id S-1 --timeout 1")
        .assertExitCode(1);
    commands.runInProcess("replay --timeout 1", writeOrderFile(ORDERS)).assertExitCode(1);
  }

  private JsonNode readStatus() throws Exception {
    return commands.runInProcess("status --format json").assertSuccess().parseJson();
  }

  private JsonNode queryOrder(String options) throws Exception {
    return commands
        .runInProcess("order query --format json " + options)
        .assertSuccess()
        .parseJson();
  }

  private JsonNode sendOrder(String command, int expectedExitCode) throws Exception {
    return commands
        .runInProcess("order " + command + " --firm 5 --instrument RV0003 --format json")
        .assertExitCode(expectedExitCode)
        .parseJson();
  }
}
