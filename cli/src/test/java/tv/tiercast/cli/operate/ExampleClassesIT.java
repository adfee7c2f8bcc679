package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tv.tiercast.cli.Browser;
import tv.tiercast.cli.Distribution;

/** The examples' classes in a real browser, with a scripted agent and clock. */
@Tag("browser")
class ExampleClassesIT {
    private static Browser browser;

    @BeforeAll
    static void start() {
        browser = new Browser();
    }

    @AfterAll
    static void stop() {
        browser.close();
    }

    @Test
    void aViewerOnTheDefaultPortDoesNotStandByAtItsOwnAgent() throws IOException {
        assertThat(run("""
                        welcomed();
                        socketTo("b").hear({ type: "redirect", agent: "B:443", epoch: 3 });
                        return openHosts();""")).isEqualTo(List.of("a", "b"));
    }

    @Test
    void aReplacedAgentCannotCallAViewerBack() throws IOException {
        assertThat(run("""
                        welcomed();
                        socketTo("b").hear({ type: "redirect", agent: "b:443", epoch: 1 });
                        return sockets[0].readyState;""")).isEqualTo(1L);
    }

    @Test
    void twoRequestsAtOneInstantHaveRisingIds() throws IOException {
        assertThat(run("""
                        const viewer = welcomed();
                        viewer.leave();
                        viewer.tune(2, "tv");
                        return sockets[0].sent.slice(1).map(request => request.id);""")).isEqualTo(List.of("c1-5000", "c1-5001"));
    }

    @Test
    void aViewerLeavesASocketThatHasGoneDeafAndSaysWhatItHolds() throws IOException {
        assertThat(run("""
                        welcomed();
                        sockets[0].hear({ type: "assignment", number: 7 });
                        tick(8);
                        socketTo("a").hear({ type: "welcome", clock: "c1", now_ms: 9000, epoch: 2 });
                        return [sockets[0].readyState, socketTo("a").sent[0].after];""")).isEqualTo(List.of(3L, 7L));
    }

    @Test
    void aBadReportDoesNotCostAnOpenRequest() throws IOException {
        assertThat(run("""
                        welcomed().leave();
                        sockets[0].hear({ type: "error", status: 400, about: "report" });
                        tick(1);
                        return sockets[0].sent.at(-1).type;""")).isEqualTo("leave");
    }

    @Test
    void aViewerRenewsItsTicketAtTheAgentThatItHasFollowed() throws IOException {
        assertThat(run("""
                        const viewer = welcomed();
                        socketTo("b").hear({ type: "redirect", agent: "b:443", epoch: 3 });
                        const owner = socketTo("b");
                        owner.hear({ type: "assignment", number: 7 });
                        viewer.renew("tc1.CCoQBxgEKAE.wrong");
                        const shown = owner.sent.at(-1);
                        owner.hear({ type: "error", status: 401 });
                        const whileClosed = openHosts();
                        viewer.renew("tc1.CCoQBxgEKAE.second");
                        socketTo("b").hear({ type: "welcome", clock: "c2", now_ms: 5, epoch: 3 });
                        return [shown.ticket, shown.after, whileClosed, openHosts(), socketTo("b").sent[0].type];""")).isEqualTo(List.of("tc1.CCoQBxgEKAE.wrong", 7L, List.of(), List.of("a", "b"), "hello"));
    }

    @Test
    void aTicketForAnotherViewerOrSiteIsNoRenewal() throws IOException {
        assertThat(run("""
                        const viewer = welcomed();
                        return ["tc1.CCsQBxgDKAE.x", "tc1.CCoQCBgDKAE.x", "tc1.CCoYAygB.x", "tc1.!", ""].filter(ticket => viewer.renew(ticket));""")).isEqualTo(List.of());
    }

    @Test
    void theCmcdSetUpsHideAFailedCallFromTheirPlayers() throws IOException {
        assertThat(run(read("examples/cmcd/setups.js") + """
                        window.fetch = () => Promise.reject(new TypeError("no agent"));
                        let intercept;
                        reportFromDash({ updateSettings() {}, addRequestInterceptor() {}, addResponseInterceptor: f => (intercept = f) }, "t");
                        return Promise.all([
                          hlsCmcdConfig("t").loader({ url: "t" }),
                          intercept({ request: { url: "t&sent=1" }, status: 0 }),
                          intercept({ request: { url: "segment" }, status: 404 }),
                        ]).then(responses => responses.map(response => response.status));""")).isEqualTo(List.of(200L, 200L, 404L));
    }

    @Test
    void theHlsPlayerIsHeldToItsTierThroughErrors() throws IOException {
        assertThat(run(read("examples/hls/assigned-hls.js") + """
                        let hls;
                        window.Hls = class {
                          static Events = { MANIFEST_PARSED: "parsed" };
                          levels = [{ bitrate: 250000 }, { bitrate: 800000 }, { bitrate: 2800000 }];
                          constructor(config) { hls = Object.assign(this, config); }
                          on(event, listener) { this[event] = listener; }
                          loadSource() {} attachMedia() {} startLoad() {}
                        };
                        new AssignedHls(null, String).follow({ state: "watching", channel: 1, kbps: 900 });
                        hls.parsed();
                        return [hls.preserveManualLevelOnError, hls.autoLevelCapping];""")).isEqualTo(List.of(true, 1L));
    }

    @Test
    void theHlsPlayerMeasuresALowLatencyStreamByItsParts() throws IOException {
        assertThat(run(read("examples/hls/assigned-hls.js") + """
                        let hls;
                        window.Hls = class {
                          static Events = { FRAG_LOADED: "loaded" };
                          constructor() { hls = this; }
                          on(event, listener) { this[event] = listener; }
                          loadSource() {} attachMedia() {}
                        };
                        const player = new AssignedHls(null, String);
                        player.follow({ state: "watching", channel: 1, kbps: 900 });
                        const stats = (loaded, ms) => ({ loaded, loading: { start: performance.now() - ms, end: performance.now() } });
                        hls.loaded(null, { frag: { type: "main", stats: stats(400000, 4000) }, part: { stats: stats(50000, 20) } });
                        return player.measure().bandwidth_kbps > 10000;""")).isEqualTo(true);
    }

    @Test
    void theHlsPlayerMeasuresASegmentThatDoesNotFinish() throws IOException {
        assertThat(run(read("examples/hls/assigned-hls.js") + """
                        let hls;
                        window.Hls = class {
                          static Events = { FRAG_LOADING: "loading" };
                          constructor() { hls = this; }
                          on(event, listener) { this[event] = listener; }
                          loadSource() {} attachMedia() {}
                        };
                        const player = new AssignedHls(null, String);
                        player.follow({ state: "watching", channel: 1, kbps: 7800 });
                        const frag = { type: "main" };
                        hls.loading?.(null, { frag });
                        frag.stats = { loading: { start: 0, first: 1000, end: 0 } };
                        const at = (ms, state) => {
                          performance.now = () => ms;
                          Object.assign(frag.stats, state);
                          return player.measure().bandwidth_kbps ?? -1;
                        };
                        return [
                          at(1100, { loaded: 1000 }), at(2000, { loaded: 2500000 }), at(3000, { loaded: 2625000 }),
                          at(3001, {}), at(4000, { aborted: true }),
                        ];"""))
                .isEqualTo(List.of(-1L, 20_000L, 1_000L, 1_000L, -1L));
    }

    private static Object run(String script) throws IOException {
        browser.open(
                Distribution.ROOT.resolve("examples/browser/index.html").toUri().toString());
        browser.script(read("cli/src/test/players/fakes.js"));
        return browser.script(script);
    }

    private static String read(String file) throws IOException {
        return Files.readString(Distribution.ROOT.resolve(file));
    }
}
