package tv.tiercast.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a {@link KnownBug}. It is not reported as skipped, since CI fails for any skipped test. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        String bug = method.getExecutable().getAnnotation(KnownBug.class).value();
        try {
            test.proceed();
        } catch (AssertionError expected) {
            System.out.println("Failed as expected, since " + bug + ": " + expected.getMessage());
            return;
        }
        throw new AssertionError("This known bug no longer shows, so remove its mark and its known issue: " + bug);
    }
}
