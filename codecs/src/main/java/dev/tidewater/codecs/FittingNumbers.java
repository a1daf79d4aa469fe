package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Set;

/** Refuses a number that is too large for its type, where Jackson would give infinity, or a byte of the other sign. */
final class FittingNumbers extends JsonParserDelegate {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity", "INF", "-INF");

    private boolean sawNotFinite;

    FittingNumbers(JsonParser parser) {
        super(parser);
    }

    /** Whether it has given a text that Jackson takes for a number, wherever one is wanted. */
    boolean sawNotFinite() {
        return sawNotFinite;
    }

    @Override
    public String getText() throws IOException {
        String text = super.getText();
        sawNotFinite |= hasToken(JsonToken.VALUE_STRING) && text.length() < 32 && NOT_FINITE.contains(text.trim());
        return text;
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
