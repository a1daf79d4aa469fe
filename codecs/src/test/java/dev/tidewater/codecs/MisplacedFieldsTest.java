package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.UnknownSchemaException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MisplacedFieldsTest {
    record Usage(String id, String customerId, Long units, List<Usage> parts) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'schema':{'id':1,'fields':[]},'payload':{'customerId':'c'}} | inside 'payload', in a Kafka Connect envelope
            {'schema':null,'payload':null}                               | Kafka Connect
            {'before':null,'after':{'units':3},'op':'c','ts_ms':1}       | Debezium
            {'before':{'units':3},'after':null,'op':'d','id':'e'}        | 'units' is inside 'before'
            {'specversion':'1.0','id':'e','data':{'units':3}}            | CloudEvents
            {'specversion':'1.0','data_base64':'e30='}                   | CloudEvents
            {'id':'e','detail-type':'use','detail':{'units':3}}          | 'units' is inside 'detail', in an EventBridge
            {'TopicArn':'t','Message':'{}'}                              | inside 'Message', in an SNS envelope
            {'payload':'{}'}                                             | the value is inside 'payload'
            {'id':'e','payload':{'customer_id':'c'}}                     | 'customerId' is inside 'payload'
            {'id':'e','wrapped':{'customerId':'c','units':3}}            | 'customerId' is inside 'wrapped'
            {'id':'e','v':{'inner':{'units':3,'unit':'Wh'}}}             | 'units' is inside 'v'
            {'customerId':'c','usage':{'units':3}}                       | 'units' is inside 'usage'
            {'id':'e','customerId':'c','body':{'units':3,'unit':'Wh'}}   | 'units' is inside 'body'
            {'id':'e','text':'{\\'units\\':3}'}                          | 'units' is inside 'text'
            {'records':[{'usage':{'units':3}}]}                          | 'units' is inside 'records'
            {'CustomerId':'c','Units':3}                                 | 'CustomerId' where the type has 'customerId'
            {'customer_id':'c','units':3}                                | 'customer_id' where the type has 'customerId'
            {'units':3,'parts':[{'units':1},{'CUSTOMER-ID':'c'}]}        | 'CUSTOMER-ID'
            {'parts':[{'customerId':'c'},{}],'customerID':'c'}           | 'customerID'
            """)
    void aFieldThatIsThereInAnotherFormIsNotReadAsNull(String json, String cause) {
        assertThatThrownBy(() -> read(Usage.class, json))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'page':'home'}",
                "{'customerId':'c','customer_id':'old'}",
                "{'customerId':'c','customer':{'id':'c','units':9}}",
                "{'customerId':'c','device':{'id':'d'},'data':{'id':1}}",
                "{'id':'e','note':'{not JSON','more':['{}']}",
                "{'customerId':'c','payload':{'size':9},'schema':2}"
            })
    void anOptionalFieldMayBeMissingBesideUnknownOnes(String json) {
        assertThat(read(Usage.class, json).units()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"usage", "previous"})
    void anObjectThatMayBeAnEnvelopeStopsTheJobUntilItsAuthorHasSaid(String holder) {
        @JsonIgnoreProperties("previous")
        record Told(String id, String customerId, Long units, Usage usage) {}
        String json = "{'id':'e','customerId':'c','" + holder + "':{'units':9}}";

        assertThatThrownBy(() -> read(Usage.class, json))
                .isInstanceOf(UnknownSchemaException.class)
                .hasMessageContaining("@JsonIgnoreProperties(\"" + holder);
        assertThat(read(Told.class, json))
                .isEqualTo(new Told("e", "c", null, holder.equals("usage") ? new Usage(null, null, 9L, null) : null));
    }

    static final class Roomy {
        public List<Roomy> parts;
        public byte[] buffer = new byte[1 << 10];

        public void setParts(List<Roomy> dropped) {}
    }

    @Test
    void whatAClassAllocatesByItselfCountsTowardsTheHeap() {
        String part = "{'parts':[" + "{},".repeat(999) + "{}]},";

        assertThatThrownBy(() -> read(Roomy.class, "{'parts':[" + part.repeat(300) + "{}]}"))
                .hasMessageContaining("of heap");
        assertThat(read(Roomy.class, "{'parts':[" + part.repeat(100) + "{}]}")).isNotNull();
    }

    @Test
    void aDoubtInANestedObjectWaitsToo() {
        assertThatThrownBy(() -> read(Usage.class, "{'parts':[{'id':'e','customerId':'c','previous':{'units':9}}]}"))
                .isInstanceOf(UnknownSchemaException.class);
    }

    @Test
    void anInputOfTooManyValuesIsABadRecord() {
        assertThatThrownBy(() -> read(Usage.class, "{'more':[" + "{},".repeat(3_000_000) + "{}]}"))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining("of heap");
    }

    @Test
    void theCauseIsNamedEvenIfTheConstructorFails() {
        record Strict(long totalWh) {}

        assertThatThrownBy(() -> read(Strict.class, "{'total_wh':1}")).hasMessageContaining("'total_wh' where");
        assertThatThrownBy(() -> read(Strict.class, "{'schema':{},'payload':{'totalWh':1}}"))
                .hasMessageContaining("Kafka Connect");
    }

    @Test
    void theAdviceWorks() {
        @JsonIgnoreProperties("_id")
        record Aliased(@JsonAlias("customer_id") String customerId, String id) {}
        record Connect(Aliased payload) {}

        assertThat(read(Connect.class, "{'schema':{},'payload':{'customer_id':'c','_id':1}}"))
                .isEqualTo(new Connect(new Aliased("c", null)));
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Point(int x, int y) {}

    record Card(String number) {}

    @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "name")
    static final class Site {
        public String name;
        public Site same;
        public Point point;

        @JsonManagedReference
        public List<Meter> meters;
    }

    static final class Meter {
        @JsonBackReference
        public Site site;

        @JsonUnwrapped
        public Card card;
    }

    static final class Payment {
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXTERNAL_PROPERTY, property = "kind")
        @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
        public Object means;
    }

    @Test
    void jacksonsOtherLayoutsAreRead() {
        Site site = read(Site.class, "{'name':'s','same':'s','point':[1,2],'meters':[{'number':'7'}]}");

        assertThat(site.same).isSameAs(site);
        assertThat(site.point).isEqualTo(new Point(1, 2));
        assertThat(site.meters.get(0).site).isSameAs(site);
        assertThat(site.meters.get(0).card).isEqualTo(new Card("7"));
        assertThat(read(Payment.class, "{'means':{'number':'7'},'kind':'card'}").means)
                .isEqualTo(new Card("7"));
    }

    private static <T> T read(Class<T> type, String json) {
        byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
        return JsonCodec.of(type).decodeInput(bytes, 0, bytes.length);
    }
}
