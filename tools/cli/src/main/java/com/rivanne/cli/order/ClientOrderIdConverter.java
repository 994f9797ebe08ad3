package com.rivanne.cli.order;

import com.rivanne.protocol.ClientOrderId;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Makes an invalid client order ID a usage error. */
final class ClientOrderIdConverter implements ITypeConverter<String> {
  @Override
  public String convert(String value) {
    try {
      ClientOrderId.checkValid(value);
      return value;
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }
}
