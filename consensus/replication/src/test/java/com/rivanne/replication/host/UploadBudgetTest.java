package com.rivanne.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadBudgetTest {
  @Test
  void shouldAdmitOneUploadOfAnySizeAndFurtherOnesThatFit() {
    var budget = new UploadBudget();
    budget.setMaxBytes(100);

    assertThat(budget.tryReserve(150)).isTrue();
    assertThat(budget.tryReserve(1)).isFalse();
    budget.releaseBytes(150);
    assertThat(budget.tryReserve(60)).isTrue();
    assertThat(budget.tryReserve(41)).isFalse();
    assertThat(budget.tryReserve(40)).isTrue();
    assertThat(budget.getReservedBytes()).isEqualTo(100);
  }
}
