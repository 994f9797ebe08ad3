package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultRunnerTest {
  @TempDir Path directory;

  @Test
  void shouldTestEveryPromiseAndLeaveRecordForOfflineCheck()
      throws IOException, InterruptedException {
    Commands commands = new Commands(directory);
    Path outputDirectory = directory.resolve("output");

    JsonNode report =
        commands
            .runAsProcess(
                "fault-test --seed 2 --faults 3 --rate 100 --load-rate 500 --shards 4 --format json --output",
                outputDirectory)
            .assertSuccess()
            .parseJson();

    JsonNode verdict = report.get("check");
    assertThat(verdict.at("/coverage/fault").asInt()).isEqualTo(3);
    assertThat(verdict.get("promises"))
        .allMatch(promise -> promise.get("check_count").asLong() > 0);
    assertThat(report.get("load_request_count").asLong()).isPositive();
    Path recordFile = outputDirectory.resolve("record.jsonl.gz");
    assertThat(commands.runInProcess("check --format json", recordFile).assertSuccess().parseJson())
        .isEqualTo(verdict);
    commands.runInProcess("check", outputDirectory.resolve("gateway-1.log")).assertExitCode(2);
  }
}
