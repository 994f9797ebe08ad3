package com.rivanne.configuration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resolves names from the hosts file in the test resources, and opens no connection. */
class AddressTest {
  @Test
  void shouldBeLocalIfTheFirstAddressOfItsNameIs() {
    assertThat(new Address("local-first.test", 1).isLocal()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only the first address of a name is examined",
      withExceptions = AssertionError.class)
  void shouldBeLocalIfALaterAddressOfItsNameIs() {
    assertThat(new Address("local-last.test", 1).isLocal()).isTrue();
  }
}
