package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.math.BigInteger;
import java.text.DateFormat;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks an input's {@code Date}, {@code Calendar} or time of {@code java.sql}. Jackson takes any number for milliseconds, carries
 * 30 February into March, and ignores whatever follows a pattern. What passes is still read by Jackson, so it keeps its value.
 */
final class JsonDates extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private static final String TIME_OF_DAY = "java.sql.Time";
    private static final Set<String> TYPES = Set.of(
            Date.class.getName(),
            Calendar.class.getName(),
            "java.util.GregorianCalendar",
            "java.sql.Date",
            "java.sql.Timestamp",
            TIME_OF_DAY,
            "javax.xml.datatype.XMLGregorianCalendar");

    /** In milliseconds this is April 1970, and in seconds the year 2286. */
    private static final BigInteger MIN_MILLIS = BigInteger.valueOf(10_000_000_000L);

    /** In milliseconds this is past the year 9999, and in microseconds 1978. */
    private static final BigInteger MAX_MILLIS = BigInteger.valueOf(260_000_000_000_000L);

    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,30}");

    /** ISO 8601 has these, and a strict {@code Calendar} has not. */
    private static final Pattern END_OF_DAY = Pattern.compile("T24:00(?![:0.]*[1-9])|T23:59:60");

    private static final Pattern NO_FRACTION = Pattern.compile("^\\.0+");

    /** How one field's times are written. */
    static final class Form {
        /** Guarded by this. */
        private final DateFormat format;

        private final boolean hasUnit;
        private final boolean isLenient;

        Form(Class<?> type, JsonFormat.Value declared, DeserializationContext context) {
            Locale locale = declared.hasLocale() ? declared.getLocale() : context.getLocale();
            if (type.getName().equals(TIME_OF_DAY)) {
                format = new SimpleDateFormat("HH:mm:ss", Locale.ROOT);
            } else if (declared.hasPattern()) {
                format = new SimpleDateFormat(declared.getPattern(), locale);
                format.setTimeZone(context.getTimeZone());
            } else {
                format = (DateFormat) context.getConfig().getDateFormat().clone();
            }
            if (declared.hasTimeZone()) {
                format.setTimeZone(declared.getTimeZone());
            }
            hasUnit = JsonTimes.hasUnit(declared, context);
            isLenient = declared.isLenient();
        }

        Optional<String> objectionToNumber(BigInteger number) {
            BigInteger size = number.abs();
            boolean isPlainlyMillis =
                    size.signum() == 0 || (size.compareTo(MIN_MILLIS) >= 0 && size.compareTo(MAX_MILLIS) < 0);
            return hasUnit || isPlainlyMillis
                    ? Optional.empty()
                    : Optional.of("the time " + number + " may not be in milliseconds; declare it as a long, or if it"
                            + " is, give the field @JsonFormat(shape = NUMBER)");
        }

        synchronized Optional<String> objectionToText(String given) {
            String text = END_OF_DAY.matcher(given.trim()).replaceFirst("T00:00");
            if (format instanceof StdDateFormat && NUMBER.matcher(text).matches()) {
                return objectionToNumber(new BigInteger(text));
            } else if (isLenient) {
                return Optional.empty();
            }
            ParsePosition end = new ParsePosition(0);
            if (!parses(text, false, end)) {
                // What it cannot read at all, Jackson refuses in its own words.
                return parses(text, true, new ParsePosition(0))
                        ? Optional.of("there is no such time as '" + given + "'")
                        : Optional.empty();
            }
            // Jackson's own format matches ISO 8601 whole, and does not move the position then.
            return end.getIndex() == 0 || changesNothing(text.substring(end.getIndex()))
                    ? Optional.empty()
                    : Optional.of("the pattern of the time '%s' does not cover its '%s'"
                            .formatted(given, text.substring(end.getIndex())));
        }

        private boolean parses(String text, boolean leniently, ParsePosition end) {
            format.setLenient(leniently);
            // A zone's name in the text would stay with the format.
            TimeZone zone = format.getTimeZone();
            try {
                return format.parse(text, end) != null;
            } catch (IllegalArgumentException e) {
                return false;
            } finally {
                if (zone != null) {
                    format.setTimeZone(zone);
                }
            }
        }

        private boolean changesNothing(String rest) {
            String zone = NO_FRACTION.matcher(rest).replaceFirst("");
            TimeZone assumed = format.getTimeZone();
            return zone.isEmpty()
                    || (zone.equals("Z") && (assumed == null || assumed.hasSameRules(TimeZone.getTimeZone("UTC"))));
        }
    }

    private final Class<?> type;

    /** Null until Jackson has said which field this is for. */
    private final transient @Nullable Form form;

    JsonDates(JsonDeserializer<?> plain, Class<?> type, @Nullable Form form) {
        super(plain);
        this.type = type;
        this.form = form;
    }

    /** @param converter what reads the type, which may be the author's own */
    static boolean areLenient(Class<?> type, Object converter) {
        return TYPES.contains(type.getName()) && converter.getClass().getName().startsWith("com.fasterxml.jackson.");
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
        return new JsonDates(plain, type, form);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        return new JsonDates(
                super.createContextual(context, property).getDelegatee(),
                type,
                new Form(type, findFormatOverrides(context, property, type), context));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        Form known = form == null ? new Form(type, JsonFormat.Value.empty(), context) : form;
        Optional<String> objection = Optional.empty();
        if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            objection = known.objectionToNumber(parser.getBigIntegerValue());
        } else if (parser.hasToken(JsonToken.VALUE_STRING)) {
            objection = known.objectionToText(parser.getText());
        }
        if (objection.isPresent()) {
            context.reportInputMismatch(this, "%s", objection.get());
        }
        return super.deserialize(parser, context);
    }
}
