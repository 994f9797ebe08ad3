package com.rivanne.configuration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Resolves names from the hosts file in the test resources, and opens no connection. */
class AddressTest {
  @Test
  void shouldBeLocalIfTheFirstAddressOfItsNameIs() {
    assertThat(new Address("local-first.test", 1).isLocal()).isTrue();
  }

  @Test
  void shouldBeLocalIfALaterAddressOfItsNameIs() {
    assertThat(new Address("local-last.test", 1).isLocal()).isTrue();
  }

  @Test
  void shouldBindTheLocalAddressOfItsName() {
    assertThat(new Address("local-last.test", 1).toBindAddress().getHostString())
        .isEqualTo("127.0.0.1");
  }
}
