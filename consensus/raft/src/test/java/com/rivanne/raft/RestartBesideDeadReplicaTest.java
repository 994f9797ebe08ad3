package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartBesideDeadReplicaTest {
  private final TestGroup group = TestGroup.startGroup(3);

  @Test
  @ExpectedToFail(
      "A restarted replica may have an old disk; see journal/decisions/consensus/unattended-recovery.md")
  void shouldElectALeaderWithOneReplicaDownAndAnotherRestarted() {
    group.getNode(2).crashProcess();
    group.getNode(1).restartProcess();

    group.runUntilStable();

    assertThat(group.getLeaderIds()).hasSize(1);
  }
}
