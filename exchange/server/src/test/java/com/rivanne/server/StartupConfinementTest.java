package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class StartupConfinementTest {
  private static final BitSet ALLOWED_CPUS = BitSet.valueOf(new long[] {0b11110});

  @Test
  void shouldStartOnTheUnclaimedCpusAndNameAllAllowedOnes() {
    BitSet unclaimedCpus = BitSet.valueOf(new long[] {0b10100});

    assertThat(StartupConfinement.createJavaCommand("java", ALLOWED_CPUS, unclaimedCpus))
        .containsExactly("taskset", "--cpu-list", "2,4", "java", "-Drivanne.allowedCpus=1,2,3,4");
  }

  /** The survivors' workers and ledger nodes fill the shared CPUs, which are the last two here. */
  @Test
  void shouldKeepAStartOffTheSharedCpusIfStoppedNodesHaveVacatedAsMany() {
    BitSet allowedCpus = BitSet.valueOf(new long[] {0b11111111});
    BitSet unclaimedCpus = BitSet.valueOf(new long[] {0b11000110});

    assertThat(StartupConfinement.createJavaCommand("java", allowedCpus, unclaimedCpus))
        .startsWith("taskset", "--cpu-list", "1,2");
  }

  @Test
  void shouldAlsoUseTheSharedCpusIfFewerAreVacant() {
    BitSet allowedCpus = BitSet.valueOf(new long[] {0xffff});
    BitSet unclaimedCpus = BitSet.valueOf(new long[] {0xe006});

    assertThat(StartupConfinement.createJavaCommand("java", allowedCpus, unclaimedCpus))
        .startsWith("taskset", "--cpu-list", "1,2,13,14,15");
  }

  @Test
  void shouldNotConfineAStartIfNoCpuOrEveryCpuIsClaimed() {
    assertThat(StartupConfinement.createJavaCommand("java", ALLOWED_CPUS, ALLOWED_CPUS))
        .containsExactly("java");
    assertThat(StartupConfinement.createJavaCommand("java", ALLOWED_CPUS, new BitSet()))
        .containsExactly("java");
  }
}
