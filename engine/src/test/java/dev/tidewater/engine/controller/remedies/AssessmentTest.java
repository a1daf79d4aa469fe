package dev.tidewater.engine.controller.remedies;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AssessmentTest {
    @Test
    void aHandlerThatThrowsRefusesTheRemedy() {
        List<Assessment> answers = new ArrayList<>();

        PendingAssessment.ask(AssessmentTest::fail, answers::add);

        assertThat(answers)
                .singleElement()
                .isInstanceOf(Assessment.Refused.class)
                .asString()
                .contains("broken");
    }

    @Test
    void aFailureInApplyingTheRemedyIsNotHidden() {
        Assessment possible = new Assessment.Possible("", () -> {});

        assertThatThrownBy(() -> PendingAssessment.ask(then -> then.accept(possible), AssessmentTest::fail))
                .hasMessage("broken");
    }

    private static void fail(Object unused) {
        throw new IllegalStateException("broken");
    }
}
