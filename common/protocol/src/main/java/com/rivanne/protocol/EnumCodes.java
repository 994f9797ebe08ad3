package com.rivanne.protocol;

import com.rivanne.codec.MalformedDataException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Code and label conversions shared by the protocol's enums. */
final class EnumCodes {
  private EnumCodes() {}

  static <E extends Enum<E>> E getConstant(@Nullable E[] constantsByCode, int code) {
    E constant = code >= 0 && code < constantsByCode.length ? constantsByCode[code] : null;
    if (constant == null) {
      String typeName = constantsByCode.getClass().getComponentType().getSimpleName();
      throw new MalformedDataException("unknown " + typeName + " code " + code);
    }
    return constant;
  }

  static String getLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
