package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Days on real processes. Each boundary is moved to the near future only once the test is ready for
 * it, so a slow machine changes no result.
 */
class ScheduledDayTest extends UpFixture {
  // It is about noon there, so that no session of the test meets midnight.
  private final ZoneOffset zone = ZoneOffset.ofHours(12 - LocalTime.now(ZoneOffset.UTC).getHour());
  private final LocalTime[] times = {
    LocalTime.of(9, 0), LocalTime.of(20, 0), LocalTime.of(21, 0), LocalTime.of(22, 0)
  };

  @Test
  void shouldNameTheLedgersTimeZoneRulesAndTheNextStepInUtc() throws Exception {
    runCommand("up --shards 1 --firms 10 --gateways 1");
    Path file =
        Files.writeString(
            directory.resolve("region.toml"),
            "time_zone = \"Asia/Tokyo\"\nopen = \"09:00\"\nclose = \"15:00\"\n");
    String version = ZoneRulesProvider.getVersions("Asia/Tokyo").lastKey();

    assertThat(runCommand("schedule set", file).stderr())
        .containsPattern("(09:00:00 Asia/Tokyo \\(.{10}T00|15:00:00 Asia/Tokyo \\(.{10}T06):00:00Z")
        .contains("version " + version + " of the time zone rules");
  }

  @Test
  void shouldRunFromPreOpenToTheClosingPriceThroughFailures() throws Exception {
    runCommand("up --shards 2 --firms 10 --gateways 1");
    assertThat(runCommand("schedule set", writeSchedule()).stderr())
        .contains("Scheduled phase: opening_auction. Next: trading");
    String shown = runCommand("schedule show").stdout();
    Path bad = Files.writeString(directory.resolve("bad.toml"), shown.replace("20:00", "25:00"));
    assertThat(commands.runInProcess("schedule set", bad).assertExitCode(2).stderr())
        .contains("'25:00'");
    assertThat(runCommand("schedule show").stdout()).isEqualTo(shown);
    replayOrders(
        "1,a,new,RV0001,buy,limit,at_open,20.08,90,", "2,b,new,RV0001,sell,limit,day,20.02,35,");
    runCommand("instrument halt RV0003");

    JsonNode status = readStatus();
    moveBoundary(1);
    killNodes(status, status.at("/ledger/leader").asText()::equals);
    waitForMarket("RV0001,trading,");
    replayOrders(
        "1,c,new,RV0001,buy,limit,day,20.10,10,", "2,d,new,RV0001,sell,limit,ioc,20.10,4,");

    status = readStatus();
    moveBoundary(2);
    killNodes(status, status.at("/shards/0/leader").asText()::equals);
    waitForMarket("RV0001,auction,closing,");
    replayOrders(
        "2,e,new,RV0001,sell,limit,at_close,20.04,20,", "3,f,new,RV0001,buy,limit,day,1,1,");

    status = readStatus();
    moveBoundary(3);
    killNodes(status, _ -> true);
    Polling.waitUntil("the close has passed", () -> LocalTime.now(zone).isAfter(times[3]));
    runCommand("up");
    Polling.waitUntil(
        "the day closes", () -> runCommand("day --format csv").stdout().contains("1,closed"));

    assertThat(commands.readFills())
        .extracting(
            fill -> fill.getText("price"),
            fill -> fill.getLong("quantity"),
            fill -> fill.getText("aggressor_side"))
        .containsExactly(
            tuple("20.0800", 35L, ""), tuple("20.1000", 4L, "sell"), tuple("20.0400", 6L, ""));
    assertThat(runCommand("day prices 1 --format csv").getLines())
        .containsExactly("instrument,closing_price,source", "RV0001,20.0400,auction");
    assertThat(runCommand("order list --firm 3 --format json").parseJson()).isEmpty();
    waitForMarket("RV0001,closed,");
    waitForMarket("RV0003,halted,");
    commands.assertAuditPasses();
    Path archive = directory.resolve("archive");
    runCommand("day archive 1", archive);
    assertThat(runCommand("day prices 1 --format csv --archive", archive).getLines())
        .containsExactly("instrument,closing_price,source", "RV0001,20.0400,auction");
    assertThat(commands.runInProcess("day prices 1").assertExitCode(1).stderr())
        .contains("only in the archives");
    runCommand("schedule clear");
    waitForMarket("RV0001,trading,");
  }

  @Test
  void shouldRestoreTheScheduleFromABackup() throws Exception {
    runCommand("up --shards 2 --firms 10 --gateways 1");
    runCommand("schedule set", writeSchedule());
    String shown = runCommand("schedule show").stdout();
    runCommand("backup", directory.resolve("backup"));
    runCommand("down");

    commands = new Commands(directory.resolve("restored"));
    runCommand("restore", directory.resolve("backup"));
    runCommand("up");
    runCommand("reopen --confirm");

    assertThat(runCommand("schedule show").stdout()).isEqualTo(shown);
    waitForMarket("RV0001,auction,opening,");
  }

  @Test
  void shouldVerifyTheOpeningAuctionWorkload() {
    runCommand("up --shards 2 --firms 100 --gateways 1");

    JsonNode report =
        runCommand(
                "load opening-auction --rate 2000 --duration 1 --resting-orders 20000 --connections 8 --threads 2 --seed 1")
            .parseJson();

    assertThat(report.get("verified").asBoolean()).isTrue();
    assertThat(report.get("auction_fill_count").asLong())
        .isGreaterThan(report.get("auction_order_count").asLong() / 3);
    assertThat(report.get("auction_settle_ms").asDouble()).isPositive();
    commands.assertAuditPasses();
  }

  private void moveBoundary(int index) throws IOException {
    times[index] = LocalTime.now(zone).truncatedTo(ChronoUnit.SECONDS).plusSeconds(2);
    runCommand("schedule set --timeout 120", writeSchedule());
  }

  private Path writeSchedule() throws IOException {
    return Files.writeString(
        directory.resolve("schedule.toml"),
        """
        time_zone = "%s"
        weekdays = "mon-sun"
        opening_auction = %s
        open = %s
        closing_auction = %s
        close = %s
        random_end_seconds = 1
        """
            .formatted(zone, times[0], times[1], times[2], times[3]));
  }

  private void replayOrders(String... rows) throws IOException {
    List<CsvRow> results =
        runCommand("replay --timeout 120", writeOrderFile(String.join("\n", rows))).parseCsv();
    assertThat(results).extracting(row -> row.getText("result")).containsOnly("accepted");
  }

  private void waitForMarket(String rowStart) throws InterruptedException {
    String symbol = rowStart.substring(0, rowStart.indexOf(','));
    Polling.waitForValue(
        "the row is " + rowStart,
        () -> runCommand("auction list --timeout 120 --format csv", symbol).getLines().getLast(),
        row -> row.startsWith(rowStart));
  }

  /** Starts any stopped node first. */
  private JsonNode readStatus() {
    runCommand("up");
    return commands.runInProcess("status --format json").parseJson();
  }

  /** Kills the nodes that {@code selector} chooses, by name, from a status in which all are up. */
  private void killNodes(JsonNode status, Predicate<String> selector) {
    List<ProcessHandle> processes =
        status
            .get("nodes")
            .valueStream()
            .filter(node -> selector.test(node.get("name").asText()))
            .map(node -> ProcessHandle.of(node.get("pid").longValue()).orElseThrow())
            .toList();
    assertThat(processes).isNotEmpty();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private CommandOutput runCommand(String command, Object... arguments) {
    return commands.runInProcess(command, arguments).assertSuccess();
  }
}
