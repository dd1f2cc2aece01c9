package io.cinder.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.cinder.tests.harness.NativeTool;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.function.Supplier;
import java.util.logging.Level;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

@ExtendWith(SharedCluster.class)
class ConsoleTest {
    private static final String MARKUP = "<marquee>a</marquee>";

    private ChromeDriver browser;

    /// Both paths are explicit, so that Selenium does not download a browser or a driver.
    @BeforeEach
    void startBrowser() {
        var service = new ChromeDriverService.Builder()
                .usingDriverExecutable(
                        NativeTool.requireTool("chromedriver").executable().toFile())
                .build();
        var options = new ChromeOptions()
                .setBinary(NativeTool.requireTool("chromium").executable().toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(service, options);
    }

    @AfterEach
    void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @Test
    void showsClusterLabelsAndQueryResultsAsText(TestCluster cluster) {
        String database = cluster.createDatabase("CREATE TABLE notes (id BIGINT, note STRING)");
        browser.get(cluster.getNodes().getLast().getHttpUrl().toString());
        submitText("password", "wrong");
        waitForText("login-error", "Access denied");
        submitText("password", cluster.getLocalCluster().getClientConfig().password());
        waitForText("nodes", "node-4");
        waitForText("database", database);
        browser.findElement(By.xpath("//option[. = '" + database + "']")).click();

        waitForText("file-loads", "no file loads");
        waitForText("routine-loads", "no routine loads");
        waitForText("push-chart", "Committed 0");
        String rows = "9007199254740993," + MARKUP + "\n" + MARKUP + ",b\n";
        cluster.sendRequest(
                0,
                RawRequest.ofPush(database, "notes", "batch-1", UTF_8.encode(rows))
                        .withHeader("max_filter_ratio", "0.5"));
        waitForText("outcomes", "LOADED");

        submitText("label", "batch-1");
        waitForText("label-result", "VISIBLE");
        waitForText("label-result", MARKUP);
        submitText("label", "' OR '" + MARKUP);
        waitForText("label-result", "' OR '" + MARKUP);

        browser.findElement(By.id("sql"))
                .sendKeys("SELECT id, note AS `" + MARKUP + "` FROM notes", Keys.chord(Keys.CONTROL, Keys.ENTER));
        waitForText("sql-result", "9007199254740993 " + MARKUP);

        assertThat(browser.findElements(By.tagName("marquee"))).isEmpty();

        submitText("sql", "INSERT INTO notes VALUES (7, 'once')");
        WebElement runButton = browser.findElement(By.cssSelector("#sql-form button"));
        runButton.click();
        waitForText("sql-result", "1 rows affected");
        runButton.click();
        waitForText("sql-result", "has already run");
        assertThat(cluster.queryRows(database, "SELECT note FROM notes WHERE id = 7"))
                .containsExactly("once");

        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
                .allMatch(entry -> entry.getMessage().contains("the server responded with a status"));
    }

    private void submitText(String elementId, String text) {
        WebElement input = browser.findElement(By.id(elementId));
        input.clear();
        input.sendKeys(text, Keys.ENTER);
    }

    private void waitForText(String elementId, String expected) {
        Supplier<String> text = () -> browser.findElement(By.id(elementId)).getText();
        Waits.pollCondition(TestCluster.TIMEOUT, () -> text.get().contains(expected));
        assertThat(text.get()).as(elementId).contains(expected);
    }
}
