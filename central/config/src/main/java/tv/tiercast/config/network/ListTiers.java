package tv.tiercast.config.network;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tv.tiercast.config.field.TierFields;
import tv.tiercast.config.field.Written;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.protocol.config.TierConfig;

/**
 * A network file's {@code list_tiers}, which say what a list's entries cost. In doubt an entry gets the dearer tier:
 * charging too much wastes uplink, but charging too little overfills it.
 */
final class ListTiers {
    private static final Comparator<Rule> BY_RATE =
            Comparator.comparingInt(rule -> rule.tier().getKbps());

    /** @param letters empty for a rule that takes any entry */
    private record Rule(String letters, TierConfig tier) {
        boolean isRadio() {
            return tier.getHeight() == 0;
        }
    }

    /** A text without its case, accents, spaces and punctuation, and the places in it where a word begins or ends. */
    private record Words(String letters, BitSet edges) {
        private static final Pattern WORD =
                Pattern.compile("\\p{Lu}?[\\p{Ll}]+|\\p{Lu}+?(?=\\p{Lu}\\p{Ll}{2})|\\p{Lu}+|\\p{N}+|[\\p{L}+]");

        static Words of(String text) {
            StringBuilder letters = new StringBuilder();
            BitSet edges = new BitSet();
            edges.set(0);
            WORD.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD).replaceAll("\\p{M}", ""))
                    .results()
                    .forEach(word -> edges.set(letters.append(word.group().toLowerCase(Locale.ROOT))
                            .length()));
            return new Words(letters.toString(), edges);
        }

        /** 2 where the phrase is whole words, 1 where it only begins or ends one, and otherwise 0. */
        int fit(String phrase) {
            int best = 0;
            for (int at = letters.indexOf(phrase); at >= 0; at = letters.indexOf(phrase, at + 1)) {
                int end = at + phrase.length();
                boolean spansWords = edges.nextSetBit(at + 1) < end;
                int ends = (edges.get(at) ? 1 : 0) + (edges.get(end) ? 1 : 0);
                best = Math.max(best, spansWords && ends < 2 ? 0 : ends);
            }
            return best;
        }
    }

    private final List<Rule> rules = new ArrayList<>();

    ListTiers(List<YamlValue> tiers, List<String> devices) {
        for (YamlValue written : tiers) {
            YamlMap rule = written.map()
                    .allow(
                            "match",
                            "kbps",
                            "height",
                            "fps",
                            "codec",
                            "width",
                            "interlaced",
                            "hdr",
                            "sound_codec",
                            "scores");
            String letters = Words.of(rule.text("match", "")).letters();
            if (rule.has("match") && letters.isEmpty()) {
                throw written.error("'match' needs a letter or a digit");
            }
            rules.add(new Rule(letters, TierFields.finish(ChannelSection.tier(rule, OptionalDouble.empty()), devices)));
        }
    }

    /** Empty if no rule takes the entry. */
    Optional<TierConfig> of(ListEntry entry, Consumer<String> warnings) {
        List<Rule> ofItsKind = rules.stream()
                .filter(rule ->
                        entry.isRadio().map(radio -> radio == rule.isRadio()).orElse(true))
                .toList();
        boolean radio = entry.isRadio().orElse(false);
        List<Rule> open = radio && ofItsKind.isEmpty() ? rules : ofItsKind;
        Words words = Words.of(entry.name() + " " + entry.group() + (radio ? " radio" : ""));
        List<Rule> matching = open.stream()
                .filter(rule -> !rule.letters().isEmpty() && words.fit(rule.letters()) > 0)
                .toList();
        List<Rule> whole =
                matching.stream().filter(rule -> words.fit(rule.letters()) == 2).toList();
        List<Rule> candidates = new ArrayList<>(matching);
        candidates.removeIf(rule -> whole.stream()
                .anyMatch(longer -> longer.letters().length() > rule.letters().length()
                        && longer.letters().contains(rule.letters())));
        if (whole.isEmpty()) {
            open.stream().filter(rule -> rule.letters().isEmpty()).findFirst().ifPresent(candidates::add);
        }
        Optional<Rule> chosen = (candidates.isEmpty() && radio ? ofItsKind : candidates)
                .stream().max(BY_RATE);
        chosen.filter(rule -> !matching.isEmpty() && !matching.equals(List.of(rule)))
                .ifPresent(rule ->
                        warnings.accept(Written.quoted(entry.name()) + " fits several of 'list_tiers', and is charged "
                                + rule.tier().getKbps() + " kbit/s"));
        return chosen.map(Rule::tier);
    }
}
