package com.rivanne.fuzz;

import com.rivanne.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Builds the inputs that an ordinary test run checks and that fuzzing starts from. */
public final class Seeds {
  private static final int MUTATION_COUNT = 40;

  private Seeds() {}

  /** Returns {@code validInputs}, and then the same pseudorandom mutations of them in every run. */
  public static Stream<Object> addMutations(byte[]... validInputs) {
    Random random = new Random(1);
    List<Object> inputs = new ArrayList<>(Arrays.asList(validInputs));
    for (int index = 0; index < MUTATION_COUNT; index++) {
      byte[] mutation = validInputs[index % validInputs.length].clone();
      mutation[random.nextInt(mutation.length)] = (byte) random.nextInt();
      inputs.add(mutation);
    }
    return inputs.stream();
  }

  public static Stream<Object> addMutations(String validText) {
    return addMutations(validText.getBytes(StandardCharsets.UTF_8));
  }

  public static byte[] encodeBytes(Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(writer);
    return writer.toByteArray();
  }
}
