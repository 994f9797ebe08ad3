package com.rivanne.systemtests;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** {@code replay} under refusals: file order, progress, and one result for each row. */
class ReplayOrderTest extends UpFixture {
  private static final int ORDER_COUNT = 150;

  @Test
  void shouldKeepFileOrderUnderARateLimitAndPrintEveryRowAfterARevocation()
      throws IOException, InterruptedException {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 2").assertSuccess();
    commands.runInProcess("firm limit 1 --max-order-rate 10").assertSuccess();
    var softly = new SoftAssertions();

    Path limitedFile = writeOrderFile(formatOrders(1) + "1,all,mass_cancel,RV0001,,,,,,\n");
    softly
        .assertThat(commands.runInProcess("replay --timeout 10", limitedFile).stderr())
        .contains((ORDER_COUNT + 1) + " accepted");
    softly.assertThat(countLiveOrders(1)).isZero();

    String credential =
        commands.runInProcess("credential acme --firms 2").assertSuccess().stdout().strip();
    Path file = writeOrderFile(formatOrders(2).repeat(4));
    var replay =
        CompletableFuture.supplyAsync(
            () -> commands.runInProcess("replay --rate 10 --credential", credential, file),
            Thread::startVirtualThread);
    Polling.waitUntil("the first row is live", () -> countLiveOrders(2) > 0);
    commands.runInProcess("revoke acme").assertSuccess();
    softly.assertThat(replay.join().assertExitCode(1).parseCsv().size()).isEqualTo(4 * ORDER_COUNT);
    softly.assertAll();
  }

  private int countLiveOrders(int firm) {
    return commands
            .runInProcess("order list --format csv --firm", firm)
            .assertSuccess()
            .getLines()
            .size()
        - 1;
  }

  private static String formatOrders(int firm) {
    return IntStream.range(0, ORDER_COUNT)
        .mapToObj(index -> firm + "," + index + ",new,RV0001,buy,limit,day,9,1,\n")
        .collect(Collectors.joining());
  }
}
