package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowFillsTest extends UpFixture {
  @Test
  void shouldFollowFillsOfAClusterThatStartsLater() throws IOException, InterruptedException {
    commands.runInProcess("init --shards 2 --gateways 1 --firms 10").assertSuccess();
    File output = directory.resolve("output.txt").toFile();
    List<String> arguments =
        List.of(
            "fills",
            "--follow",
            "--timeout=1",
            "--format=csv",
            "--cluster=" + commands.clusterDirectory());
    Process follower =
        Commands.createProcessBuilder(List.of(), arguments)
            .redirectErrorStream(true)
            .redirectOutput(output)
            .start();
    try {
      waitForOutput(follower, output, "Retrying: ");
      commands.runInProcess("up").assertSuccess();
      String rows = "1,a,new,RV0001,buy,limit,day,1,1,\n2,a,new,RV0001,sell,limit,day,1,1,\n";
      commands.runInProcess("replay", writeOrderFile(rows)).assertSuccess();

      waitForOutput(follower, output, "RV0001");
    } finally {
      follower.destroyForcibly();
    }
  }

  private static void waitForOutput(Process process, File output, String text)
      throws InterruptedException {
    Polling.waitUntil(
        "the output has " + text, () -> !process.isAlive() || contentOf(output).contains(text));
    assertThat(contentOf(output)).contains(text);
  }
}
