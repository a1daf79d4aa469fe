package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;

/** Refuses a number that is too large for its type, where Jackson would give infinity, or a byte of the other sign. */
final class FittingNumbers extends JsonParserDelegate {
    FittingNumbers(JsonParser parser) {
        super(parser);
    }

    @Override
    public byte getByteValue() throws IOException {
        byte value = super.getByteValue();
        require(value == getIntValue());
        return value;
    }

    @Override
    public float getFloatValue() throws IOException {
        float value = super.getFloatValue();
        require(Float.isFinite(value) || isSpeltOut());
        return value;
    }

    @Override
    public double getDoubleValue() throws IOException {
        double value = super.getDoubleValue();
        require(Double.isFinite(value) || isSpeltOut());
        return value;
    }

    @Override
    public Number getNumberValue() throws IOException {
        Number value = super.getNumberValue();
        require(!(value instanceof Double number) || Double.isFinite(number) || isSpeltOut());
        return value;
    }

    /** A mapper may have been told to accept a bare NaN or Infinity. */
    private boolean isSpeltOut() throws IOException {
        String text = getText();
        return !Character.isDigit(text.charAt(text.length() - 1));
    }

    private void require(boolean fits) throws JsonParseException {
        if (!fits) {
            throw new JsonParseException(this, "a number is too large for its type");
        }
    }
}
