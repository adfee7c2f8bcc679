package tv.tiercast.api.server;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;

/** The on-call page of this release's manual, to which alerts link. Like the console's files, it needs no token. */
final class Runbook {
    private static final Supplier<String> PAGE = Suppliers.memoize(Runbook::render);

    private Runbook() {}

    static void serve(Context http) {
        Console.asPage(http, "text/html").result(PAGE.get());
    }

    private static String render() {
        List<Extension> extensions = List.of(TablesExtension.create(), HeadingAnchorExtension.create());
        HtmlRenderer html = HtmlRenderer.builder()
                .extensions(extensions)
                .attributeProviderFactory(unused -> (node, tag, attributes) -> unlinkOtherPages(attributes))
                .build();
        try {
            String text = Resources.toString(
                    Resources.getResource(Runbook.class, "/manual/on-call.md"), StandardCharsets.UTF_8);
            return """
                    <!doctype html>
                    <html lang="en">
                    <meta name="viewport" content="width=device-width, initial-scale=1">
                    <title>Tiercast: on call</title>
                    <link rel="stylesheet" href="console/console.css">
                    <main>%s</main>
                    """.formatted(html.render(
                    Parser.builder().extensions(extensions).build().parse(text)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The manual's other pages are not served. */
    private static void unlinkOtherPages(Map<String, String> attributes) {
        if (!attributes.getOrDefault("href", "#").startsWith("#")) {
            attributes.put("title", "See docs/" + attributes.remove("href"));
        }
    }
}
