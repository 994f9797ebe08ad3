package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SearchIsolationTest extends MatchingRoleFixture {
  @Test
  @ExpectedToFail(
      value = "a link's requests are admitted and answered in order",
      withExceptions = AssertionError.class)
  void shouldAnswerAnotherFirmOfTheLinkWhileARetryNeedsASearch() {
    sendBatch(gateway, 1, 1, 1, LongStream.rangeClosed(1, 200).toArray());
    commitEntries();

    replica.pauseWorkers();
    sendBatch(gateway, 1, 2, 1, 20);
    sendBatch(gateway, 1, 3, 2, 1);
    commitEntries();

    assertThat(gateway.replies).contains(createAcceptance(1, 3));
  }
}
