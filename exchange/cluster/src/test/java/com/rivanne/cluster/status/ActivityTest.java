package com.rivanne.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class ActivityTest {
  @Test
  void shouldKeepHopsApartWhenActivitiesAreAddedAndEncoded() {
    var loopActivity = new Activity(0);
    for (Hop hop : Hop.values()) {
      loopActivity.recordHop(hop, 1000, hop.ordinal() + 1);
    }
    var total = new Activity(1);
    total.addActivity(loopActivity);
    total.addActivity(loopActivity);
    var writer = new ByteWriter();
    total.writeTo(writer);

    Activity decoded = Activity.readFrom(new ByteReader(writer.toByteArray()));

    for (Hop hop : Hop.values()) {
      assertThat(decoded.getHop(hop).getCounts()).startsWith(2L * (hop.ordinal() + 1), 0);
    }
  }
}
