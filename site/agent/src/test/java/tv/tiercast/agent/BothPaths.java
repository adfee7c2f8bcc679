package tv.tiercast.agent;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterClassTemplateInvocationCallback;
import org.junit.jupiter.api.extension.BeforeClassTemplateInvocationCallback;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContext;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContextProvider;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import tv.tiercast.protocol.Planning;

/** Carries {@link OnBothPaths} out. */
final class BothPaths implements ClassTemplateInvocationContextProvider {
    private static final ThreadLocal<Planning> PRESENT = new ThreadLocal<>();

    static Planning present() {
        return PRESENT.get() == null ? Planning.usual() : PRESENT.get();
    }

    /** Makes a test's rigs on one path, for a bug that the other does not have. */
    static <T> T on(Planning planning, Supplier<T> test) {
        Planning before = PRESENT.get();
        PRESENT.set(planning);
        try {
            return test.get();
        } finally {
            PRESENT.set(before);
        }
    }

    @Override
    public boolean supportsClassTemplate(ExtensionContext context) {
        return true;
    }

    @Override
    public Stream<Pass> provideClassTemplateInvocationContexts(ExtensionContext context) {
        return Stream.of(Planning.values()).map(Pass::new);
    }

    record Pass(Planning planning) implements ClassTemplateInvocationContext {
        @Override
        public String getDisplayName(int index) {
            return planning.name();
        }

        @Override
        public List<Extension> getAdditionalExtensions() {
            BeforeClassTemplateInvocationCallback begin = context -> PRESENT.set(planning);
            AfterClassTemplateInvocationCallback end = context -> PRESENT.remove();
            return List.of(begin, end);
        }
    }
}
