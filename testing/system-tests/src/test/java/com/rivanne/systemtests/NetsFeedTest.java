package com.rivanne.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rivanne.codec.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The feed of complete epochs, over the command line and HTTP. */
class NetsFeedTest extends UpFixture {
  private static final String FOLLOW_FIRST_DAY = "nets --follow --day 1 --format json";

  private static final List<String> SYMBOLS = List.of("AAA", "\"=B,1\"");

  private int nextOrderId = 1;

  @Test
  void shouldGiveEveryReaderTheSameCompleteEpochs() throws Exception {
    startCluster();
    Path output = directory.resolve("feed.json");
    Process follower = startFollower(output);
    String firstDayOutput;
    long closeEpoch;
    long lastEpoch;
    try {
      submitTrades();
      killLeader("/ledger/leader");
      submitTrades();
      var firstDay = CompletableFuture.supplyAsync(() -> readOutput(FOLLOW_FIRST_DAY));
      commands.runInProcess("day close 1").assertSuccess();
      firstDayOutput = firstDay.get();
      closeEpoch = readCloseEpoch();
      submitTrades();
      lastEpoch =
          commands.readFills().stream().mapToLong(fill -> fill.getLong("epoch")).max().orElse(0);
      Polling.waitUntil("the follower has the last fill", () -> countLines(output) >= lastEpoch);
    } finally {
      follower.destroyForcibly().waitFor();
    }
    List<JsonNode> epochs = parseLines(Files.readAllLines(output).subList(0, (int) lastEpoch));

    checkEpochs(epochs, closeEpoch);
    assertThat(parseLines(firstDayOutput.lines().toList()))
        .isEqualTo(epochs.subList(0, (int) closeEpoch));
    assertThat(readOutput(FOLLOW_FIRST_DAY)).isEqualTo(firstDayOutput);
    checkCommandLineFormats(epochs);
    assertThat(readOverHttp(connectApi("all"), "", lastEpoch)).isEqualTo(epochs);
    checkScopeOfCredential(epochs);
    checkRefusals(epochs.getFirst().get("history_id").asText(), closeEpoch);
  }

  @Test
  void shouldEndAFollowerOnceARestoredClusterReopens() throws Exception {
    startCluster();
    submitTrades();
    commands.runInProcess("backup", directory.resolve("backup")).assertSuccess();
    Path output = directory.resolve("feed.json");
    Process follower = startFollower(output);
    try {
      Polling.waitUntil("the follower has an epoch", () -> countLines(output) > 0);
    } finally {
      follower.destroyForcibly().waitFor();
    }
    String historyId =
        parseLines(Files.readAllLines(output).subList(0, 1)).getFirst().get("history_id").asText();
    commands.runInProcess("down").assertSuccess();
    commands = new Commands(directory.resolve("restored"));
    commands.runInProcess("restore", directory.resolve("backup")).assertSuccess();
    commands.runInProcess("up").assertSuccess();

    var resumed =
        CompletableFuture.supplyAsync(
            () -> commands.runInProcess("nets --follow --format json --history-id", historyId));
    commands.runInProcess("reopen --confirm").assertSuccess();

    assertThat(resumed.get().assertExitCode(1).stderr()).contains("not " + historyId);
    assertThat(resumed.get().stdout()).isEmpty();
  }

  private static void checkEpochs(List<JsonNode> epochs, long closeEpoch) {
    for (int index = 0; index < epochs.size(); index++) {
      JsonNode epoch = epochs.get(index);
      assertThat(epoch.get("epoch").asLong()).isEqualTo(index + 1);
      assertThat(epoch.get("day").asInt()).isEqualTo(index < closeEpoch ? 1 : 2);
      assertThat(epoch.get("end_of_day").asBoolean()).isEqualTo(index + 1 == closeEpoch);
      checkCountAndHash(epoch);
    }
    assertThat(epochs).anyMatch(epoch -> epoch.get("rows").isEmpty());
  }

  private static void checkCountAndHash(JsonNode epoch) {
    byte[] hash = Sha256.createDigest().digest(formatRows(epoch).getBytes(US_ASCII));
    assertThat(epoch.get("hash").asText()).isEqualTo(HexFormat.of().formatHex(hash));
    assertThat(epoch.get("row_count").asInt()).isEqualTo(epoch.get("rows").size());
  }

  private void checkCommandLineFormats(List<JsonNode> epochs) {
    int lastEpoch = epochs.size();
    StringBuilder expectedTsv = new StringBuilder();
    for (JsonNode epoch : epochs.subList(1, lastEpoch)) {
      expectedTsv.append(formatRows(epoch));
      expectedTsv.append("#" + epoch.<ObjectNode>deepCopy().without("rows") + "\n");
    }
    assertThat(readOutput("nets --follow --format tsv --from-epoch 2 --to-epoch " + lastEpoch))
        .isEqualTo(expectedTsv.toString());

    // This format does not share the feed's formatting.
    String expectedCsv = readOutput("nets --format spreadsheet --to-epoch " + lastEpoch);
    assertThat(expectedCsv)
        .startsWith("epoch,firm,asset,change\n")
        .contains(",2,\"'=B,1\",-7\n")
        .hasLineCount(1 + epochs.stream().mapToInt(epoch -> epoch.get("rows").size()).sum());
    assertThat(readOutput("nets --format csv --to-epoch " + lastEpoch)).isEqualTo(expectedCsv);
    assertThat(readOutput("nets --follow --format csv --to-epoch " + lastEpoch))
        .isEqualTo(expectedCsv);
  }

  private void checkScopeOfCredential(List<JsonNode> allEpochs) throws IOException {
    ApiClient api = connectApi("2");
    List<JsonNode> epochs = readOverHttp(api, "", allEpochs.size());
    for (int index = 0; index < allEpochs.size(); index++) {
      checkCountAndHash(epochs.get(index));
      assertThat(epochs.get(index).get("rows"))
          .containsExactlyElementsOf(
              allEpochs
                  .get(index)
                  .get("rows")
                  .valueStream()
                  .filter(row -> row.get("firm").asInt() == 2)
                  .toList());
    }
    assertThat(readOverHttp(connectApi("1-3"), "&firm=2", allEpochs.size())).isEqualTo(epochs);
    assertThat(api.sendGet("/v1/nets?firm=1").assertError(403)).contains("firm 1");
  }

  private void checkRefusals(String historyId, long closeEpoch) throws Exception {
    ApiClient api = connectApi("4");
    assertThat(api.sendGet("/v1/nets?history_id=5").assertError(409)).contains(historyId);
    for (String query :
        List.of("from_epoch=x", "from_epoch=3&to_epoch=2", "format=xml", "wait_ms=-1", "day=1")) {
      api.sendGet("/v1/nets?" + query).assertError(400);
    }
    assertThat(
            api.sendGet("/v1/nets?from_epoch=99999999&wait_ms=0").assertStatus(200).get("epochs"))
        .isEmpty();
    for (String options : List.of("--format tsv", "--history-id 1", "--follow --day 3")) {
      commands.runInProcess("nets " + options).assertExitCode(2);
    }

    commands.runInProcess("up").assertSuccess();
    commands.assertAuditPasses();
    commands.runInProcess("day archive 1", directory.resolve("archives")).assertSuccess();
    String archivedPath = "/v1/nets?from_epoch=" + closeEpoch;
    Polling.waitUntil("the day is gone", () -> api.sendGet(archivedPath).statusCode() == 410);
    Polling.waitUntil(
        "the command fails",
        () ->
            commands
                .runInProcess("nets --follow --from-epoch 1 --to-epoch 1")
                .stderr()
                .contains("through " + closeEpoch + " are only in the archives"));
    assertThat(api.sendGet("/v1/nets").assertStatus(200).at("/epochs/0/epoch").asLong())
        .isEqualTo(closeEpoch + 1);
  }

  private void startCluster() throws IOException {
    Path instruments =
        Files.writeString(
            directory.resolve("instruments.csv"),
            "symbol,tick_size\n" + String.join(",0.01\n", SYMBOLS) + ",0.01\n");
    commands
        .runInProcess("up --shards 2 --gateways 1 --firms 10 --instruments", instruments)
        .assertSuccess();
  }

  private Process startFollower(Path output) throws IOException {
    List<String> arguments =
        List.of("nets", "--follow", "--format=json", "--cluster=" + commands.clusterDirectory());
    return Commands.createProcessBuilder(List.of(), arguments)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .redirectOutput(output.toFile())
        .start();
  }

  private void submitTrades() throws IOException {
    StringBuilder rows = new StringBuilder();
    for (String symbol : SYMBOLS) {
      rows.append("1,%d,new,%s,buy,limit,day,1.25,7,\n".formatted(nextOrderId++, symbol));
      rows.append("2,%d,new,%s,sell,limit,day,1.25,7,\n".formatted(nextOrderId++, symbol));
    }
    commands.runInProcess("replay", writeOrderFile(rows.toString())).assertSuccess();
  }

  private long readCloseEpoch() throws IOException {
    return connectApi("1")
        .sendGet("/v1/statement?day=1")
        .assertStatus(200)
        .get("to_epoch")
        .asLong();
  }

  private static List<JsonNode> readOverHttp(ApiClient api, String query, long lastEpoch) {
    List<JsonNode> epochs = new ArrayList<>();
    for (long nextEpoch = 1; nextEpoch <= lastEpoch; ) {
      long pageEnd = Math.min(lastEpoch, nextEpoch + 49);
      JsonNode body =
          api.sendGet("/v1/nets?from_epoch=" + nextEpoch + "&to_epoch=" + pageEnd + query)
              .assertStatus(200);
      body.get("epochs").forEach(epochs::add);
      nextEpoch = body.get("next_epoch").asLong();
    }
    return epochs;
  }

  private static String formatRows(JsonNode epoch) {
    StringBuilder text = new StringBuilder();
    for (JsonNode row : epoch.get("rows")) {
      text.append(epoch.get("epoch") + "\t" + row.get("firm") + "\t" + row.get("asset").asText());
      text.append("\t" + row.get("change").asText() + "\n");
    }
    return text.toString();
  }

  private static long countLines(Path file) {
    return contentOf(file.toFile()).chars().filter(character -> character == '\n').count();
  }

  private static List<JsonNode> parseLines(List<String> lines) throws IOException {
    List<JsonNode> objects = new ArrayList<>();
    for (String line : lines) {
      objects.add(new JsonMapper().readTree(line));
    }
    return objects;
  }
}
