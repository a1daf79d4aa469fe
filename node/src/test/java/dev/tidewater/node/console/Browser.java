package dev.tidewater.node.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.node.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. Where there is none, starting it skips the test. */
public final class Browser implements AutoCloseable {
    public static final Duration PATIENCE = Duration.ofMinutes(1);

    /** It warns that it has no DevTools bindings for this Chromium, and none are used. */
    private static final Logger SELENIUM = Logger.getLogger("org.openqa.selenium");

    private final ChromeDriver driver;

    public Browser() {
        SELENIUM.setLevel(Level.SEVERE);
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.findOrSkip("chromium", "chromium", "chromium-browser", "google-chrome")
                        .toFile())
                .addArguments("--headless", "--window-size=1440,1000", "--disable-gpu", "--disable-quic")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "WARNING"));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(Programs.findOrSkip("chromium-driver", "chromedriver")
                                .toFile())
                        .build(),
                options);
    }

    /** Complaints about the page before are forgotten. */
    public void open(String url) {
        driver.get("about:blank");
        complaints();
        driver.get(url);
    }

    public WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    public void type(String selector, String text) {
        find(selector).clear();
        find(selector).sendKeys(text);
    }

    /** Waits until what can be seen of an element has these words. */
    public void awaitText(String selector, String... words) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(find(selector).getText()).contains(words));
    }

    public Object run(String script) {
        return driver.executeScript(script);
    }

    /** Errors in scripts, failed requests and breaches of the security policy, since the last call. */
    public List<String> complaints() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    /** For people to look at, in target/screenshots. */
    public void takeScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }
}
