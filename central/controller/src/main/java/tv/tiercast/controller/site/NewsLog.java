package tv.tiercast.controller.site;

import java.util.List;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.wire.NotedNews;
import tv.tiercast.controller.wire.SiteNews;
import tv.tiercast.protocol.site.LocalRefusal;

/** The replicated state of a site's alarms and its agents' own refusals. Every replica's history hears of each once, at the same date. */
final class NewsLog {
    /** An agent that gets its site back repeats its refusals, so those of a few former owners are remembered. */
    private static final int KEPT_SERIES = 8;

    private NotedNews noted = NotedNews.getDefaultInstance();

    NotedNews noted() {
        return noted;
    }

    void load(NotedNews saved) {
        noted = saved;
    }

    long lastRefusalOf(long series) {
        return noted.getSeriesList().stream()
                .filter(known -> known.getId() == series)
                .mapToLong(NotedNews.Series::getLastNumber)
                .findFirst()
                .orElse(0);
    }

    void apply(int site, SiteNews news, long wallMs, Chronicler chronicler) {
        List<String> before = noted.getAlarmsList();
        before.stream()
                .filter(name -> !news.getAlarmsList().contains(name))
                .forEach(name -> chronicler.onAlarm(site, name, false, wallMs));
        news.getAlarmsList().stream()
                .filter(name -> !before.contains(name))
                .forEach(name -> chronicler.onAlarm(site, name, true, wallMs));

        long last = lastRefusalOf(news.getRefusalSeries());
        for (LocalRefusal refusal : news.getRefusalsList()) {
            if (refusal.getNumber() != last + 1) {
                chronicler.onRefusalsMissed(site, wallMs);
            }
            chronicler.onLocalRefusal(site, refusal.getRefusal(), refusal.getAtMs(), wallMs);
            last = refusal.getNumber();
        }

        NotedNews.Builder next = NotedNews.newBuilder().addAllAlarms(news.getAlarmsList());
        if (last != 0) {
            next.addSeriesBuilder().setId(news.getRefusalSeries()).setLastNumber(last);
        }
        noted.getSeriesList().stream()
                .filter(known -> known.getId() != news.getRefusalSeries())
                .limit(KEPT_SERIES - 1)
                .forEach(next::addSeries);
        noted = next.build();
    }
}
