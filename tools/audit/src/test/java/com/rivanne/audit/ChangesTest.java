package com.rivanne.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.NetsReader;
import java.math.BigInteger;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChangesTest {
  @Property(seed = "1", tries = 300)
  void shouldSumExactlyBeyondTheRangeOfALong(@ForAll List<Long> amounts) {
    Changes changes = new Changes(0);
    long key = Changes.createKey(7, NetsReader.CASH);
    BigInteger expected =
        amounts.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);

    amounts.forEach(amount -> changes.addAmount(key, amount));

    assertThat(changes.getKeys().contains(key)).isEqualTo(expected.signum() != 0);
    assertThat(changes.removeSum(key)).isEqualTo(expected);
    assertThat(changes.getKeys()).isEmpty();
  }
}
