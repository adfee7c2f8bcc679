package tv.tiercast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.interactions.PointerInput;

/** Headless Chromium, for tests tagged {@code browser}. */
public final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final ChromeDriver driver;

    public Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver"))
                        .build(),
                options);
        driver.manage().window().setSize(new Dimension(1400, 1000));
        driver.manage().timeouts().implicitlyWait(PATIENCE);
    }

    public void open(String url) {
        driver.get(url);
    }

    /** Waits for the element. */
    public WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Clicks in one step, so that a page which redraws itself cannot take the element away meanwhile. */
    public void click(String selector) {
        find(selector);
        script("document.querySelector(arguments[0]).click()", selector);
    }

    /** Two clicks of the mouse at one spot, with time between them for the page to answer the first. */
    public void doubleClick(String selector) {
        new Actions(driver)
                .moveToElement(find(selector))
                .click()
                .pause(Duration.ofMillis(250))
                .click()
                .perform();
    }

    /** Two taps of a finger at one spot, too far apart to count as a double click. */
    public void tapTwice(String selector, Duration gap) {
        WebElement target = find(selector);
        script("arguments[0].scrollIntoView({block: 'center'})", target);
        new Actions(driver)
                .setActivePointer(PointerInput.Kind.TOUCH, "finger")
                .moveToElement(target)
                .click()
                .pause(gap)
                .click()
                .perform();
    }

    /** Begins a click, which {@link #release} ends. */
    public void press(String selector) {
        new Actions(driver).clickAndHold(find(selector)).perform();
    }

    public void release() {
        new Actions(driver).release().perform();
    }

    /** Also below the least width of a window. */
    public void setWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Waits until the element's text holds a match. */
    public Matcher shows(String selector, String regex) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            String text = (String) script("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
            Matcher match = Pattern.compile(regex).matcher(text);
            if (match.find()) {
                return match;
            }
            assertThat(deadline - System.nanoTime())
                    .as(() -> "waiting for %s in %s:%n%s%nThe page shows:%n%s"
                            .formatted(regex, selector, text, script("return document.body.innerText")))
                    .isPositive();
            Thread.sleep(100);
        }
    }

    public Object script(String body, Object... arguments) {
        return driver.executeScript(body, arguments);
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File onPath(String program) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new AssertionError("the browser tests need " + program + " on the PATH"));
    }
}
