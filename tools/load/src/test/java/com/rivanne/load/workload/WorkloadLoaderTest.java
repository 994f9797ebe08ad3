package com.rivanne.load.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.load.workload.Flow.RequestKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadLoaderTest {
  @Test
  void shouldStartTheBurstRightAfterTheOpeningAuction() {
    Workload workload = WorkloadLoader.loadWorkload("opening-auction");

    assertThat(workload.hasOpeningAuction()).isTrue();
    assertThat(workload.restingOrders()).isEqualTo(3_000_000);
    assertThat(workload.computePeakRate()).isEqualTo(3_000_000);
    assertThat(workload.findBurstIndex()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"open,3000000", "quoting,5000000", "NEWS,3000000", "normal,300000"})
  void shouldLoadABuiltInWorkload(String name, double rate) {
    Workload workload = WorkloadLoader.loadWorkload(name);

    assertThat(workload.rate()).isEqualTo(rate);
    assertThat(workload.phases()).extracting(Phase::durationS).containsExactly(20.0, 90.0, 20.0);
    assertThat(workload.findBurstIndex()).isEqualTo(1);
  }

  @Test
  void shouldMergeSettingsButReplaceWeightTablesInAFileSavedOnWindows(@TempDir Path directory)
      throws IOException {
    String toml =
        """
        flow.sizes.min = 7
        [[phases]]
        duration_s = 1
        flow.sizes.max = 9
        flow.mix.Passive = 1
        """;
    Path file =
        Files.writeString(directory.resolve("a.toml"), "\uFEFF" + toml.replace("\n", "\r\n"));

    Flow flow = WorkloadLoader.loadWorkload(file.toString()).phases().getFirst().flow();

    assertThat(flow.sizes().min()).isEqualTo(7);
    assertThat(flow.sizes().max()).isEqualTo(9);
    assertThat(flow.firmSkew()).isEqualTo(1);
    assertThat(flow.mix()).containsOnlyKeys(RequestKind.PASSIVE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rate = 0                         | rate is 0, expected 1 to 100000000
          rate = "fast"                    | at rate: the value has the wrong type
          rate = = 1                       | a.toml, line 1
          rates = 1                        | at rates: unknown setting
          version = 2                      | version is 2
          resting_orders = 1.5             | at resting_orders: the value has the wrong type
          flow.buy_share = nan             | buy_share is NaN
          flow.mix.passive = 0             | mix has no positive weight
          flow.mix.pasive = 1              | is not one of [passive,
          flow.sizes.distribution = "flat" | is not one of [uniform,
          flow = 3                         | at phases.1.flow: the value has the wrong type
          phases = []                      | the number of phases is 0
          phases = [{ name = "a" }]        | phase 1 has no duration_s
          """)
  void shouldNameTheInvalidSetting(String toml, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadLoader.parseWorkload("a.toml", toml))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void shouldListTheBuiltInWorkloadsForAnUnknownName() {
    assertThatThrownBy(() -> WorkloadLoader.loadWorkload("opening"))
        .hasMessageContaining("[open, quoting, news, normal, opening-auction]");
  }
}
