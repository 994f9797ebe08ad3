package com.rivanne.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PricesTest {
  @ParameterizedTest
  @CsvSource({"0.0001,1", "12.5,125000", "1000000,10000000000"})
  void shouldConvertExactly(String text, long units) {
    assertThat(Prices.toUnits(new BigDecimal(text))).isEqualTo(units);
    assertThat(Prices.formatUnits(units)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.00001", "1e30", "1e999999999", "1e-999999999"})
  void shouldNeverRound(String text) {
    assertThat(Prices.toUnits(new BigDecimal(text))).isEqualTo(Limits.UNREPRESENTABLE);
  }

  @Property(seed = "3")
  void shouldCheckTheNotionalWithoutOverflow(
      @ForAll @LongRange(min = 1, max = Limits.MAX_PRICE) long price,
      @ForAll @LongRange(min = 1, max = Limits.MAX_QUANTITY) long quantity) {
    BigInteger notional = BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity));

    assertThat(Limits.isValidNotional(price, quantity))
        .isEqualTo(notional.compareTo(BigInteger.valueOf(Limits.MAX_NOTIONAL)) <= 0);
  }
}
