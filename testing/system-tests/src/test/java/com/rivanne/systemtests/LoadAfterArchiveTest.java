package com.rivanne.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LoadAfterArchiveTest extends UpFixture {
  @Test
  void shouldVerifyRandomIdsAfterADayIsArchived() throws IOException {
    Path workload =
        Files.writeString(
            directory.resolve("random-ids.toml"),
            """
            rate = 200
            resting_orders = 100
            flow.id_schemes = { random = 1, text = 1 }
            [[phases]]
            name = "burst"
            duration_s = 1
            """);
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    commands.runInProcess("load --connections 2 --threads 1", workload).assertSuccess();
    commands.runInProcess("day close 1").assertSuccess();
    commands.runInProcess("day archive 1", directory.resolve("archives")).assertSuccess();

    commands.runInProcess("load --connections 2 --threads 1", workload).assertSuccess();
  }
}
