package tv.tiercast.config.manifest;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;

/** A DASH representation, which inherits from its adaptation set what it does not state. */
record Representation(Path file, XmlElement set, XmlElement own) {
    private static final Pattern RATIO = Pattern.compile("(\\d{1,15}(?:\\.\\d{1,20})?)(?:/([1-9]\\d{0,9}))?");

    /** Essential properties that say how a whole picture is coloured or fetched, and so do not make it another. */
    private static final Pattern HARMLESS = Pattern.compile("cicp|urlparam|switching|lowlatency|low-latency|hdr");

    /** Roles that make a picture, or a sound without one, other than the programme itself. */
    private static final List<String> SIDE_ROLES =
            List.of("alternate", "supplementary", "commentary", "sign", "description", "emergency");

    boolean is(String type) {
        String mime = text("mimeType");
        return mime.isEmpty() ? type.equals(set.attribute("contentType")) : mime.startsWith(type + "/");
    }

    /** It is neither for trick play, nor a layer on top of another representation. */
    boolean playsAlone() {
        return text("dependencyId").isEmpty()
                && Stream.concat(descriptors("EssentialProperty"), descriptors("SupplementalProperty"))
                        .noneMatch(property -> scheme(property).matches(".*(trick-?(mode|play)|thumbnail).*"));
    }

    long bandwidth() {
        long bandwidth = (long) Math.ceil(number("bandwidth"));
        if (bandwidth == 0) {
            throw BadInputException.at(
                    file, own.line(), "this representation has no bandwidth, so its cost is unknown");
        }
        return bandwidth;
    }

    List<String> viewpoints() {
        return descriptors("Viewpoint")
                .map(viewpoint -> viewpoint.attribute("value"))
                .toList();
    }

    boolean isMarkedMain() {
        return values("Role", "role").anyMatch("main"::equals);
    }

    Track track(long audioBitsPerSecond, List<String> mainViewpoints) {
        CodecStrings codecs = new CodecStrings(List.of(text("codecs").split(",", -1)));
        Track.Format format = is("audio")
                ? Track.Format.ofSound(codecs.sound().orElse(""))
                : new Track.Format(
                        false,
                        codecs.video().orElse(""),
                        (long) numberOr("width", "maxWidth"),
                        (long) numberOr("height", "maxHeight"),
                        numberOr("frameRate", "maxFrameRate"),
                        text("scanType").equals("interlaced"),
                        codecs.hdr(transferFunction()));
        return new Track(
                own.line(),
                own.attribute("id"),
                bandwidth() + audioBitsPerSecond,
                bandwidth(),
                format,
                aside(mainViewpoints));
    }

    private @Nullable String aside(List<String> mainViewpoints) {
        Optional<String> role =
                values("Role", "role").filter(SIDE_ROLES::contains).findFirst();
        if (role.isPresent() && !isMarkedMain()) {
            return "its role is " + role.get();
        }
        if (!isMarkedMain() && values("Accessibility", "role").anyMatch("sign"::equals)) {
            return "it is for sign language";
        }
        if (!viewpoints().isEmpty() && !viewpoints().equals(mainViewpoints)) {
            return "it has another viewpoint";
        }
        if (is("video")
                && (number("maxPlayoutRate") > 1 || text("codingDependency").matches("false|0"))) {
            return "it is coded for trick play";
        }
        return descriptors("EssentialProperty")
                .map(Representation::scheme)
                .filter(scheme -> !HARMLESS.matcher(scheme).find())
                .map(scheme -> "a player needs " + Written.quoted(scheme) + " for it")
                .findFirst()
                .orElse(null);
    }

    /** By the numbers of ITU-T H.273. A supplemental one beside an essential one is only what better devices may use. */
    private String transferFunction() {
        String code = Stream.of("EssentialProperty", "SupplementalProperty")
                .flatMap(kind -> values(kind, "transfercharacteristics"))
                .findFirst()
                .orElse("");
        return code.equals("16") ? "pq" : code.equals("18") ? "hlg" : "";
    }

    private String text(String attribute) {
        return own.attribute(attribute).isEmpty() ? set.attribute(attribute) : own.attribute(attribute);
    }

    private double numberOr(String attribute, String other) {
        return number(text(attribute).isEmpty() ? other : attribute);
    }

    /** 0 if it is absent. Packagers write a frame rate as 30000/1001, and also as 29.97. */
    private double number(String attribute) {
        String text = text(attribute);
        Matcher ratio = RATIO.matcher(text.isEmpty() ? "0" : text);
        if (!ratio.matches()) {
            throw BadInputException.at(file, own.line(), attribute + " must be a number, not " + Written.quoted(text));
        }
        return Double.parseDouble(ratio.group(1)) / (ratio.group(2) == null ? 1 : Long.parseLong(ratio.group(2)));
    }

    private Stream<XmlElement> descriptors(String kind) {
        return Stream.concat(own.children(kind).stream(), set.children(kind).stream());
    }

    private Stream<String> values(String kind, String schemeWord) {
        return descriptors(kind)
                .filter(descriptor -> scheme(descriptor).contains(schemeWord))
                .map(descriptor -> descriptor.attribute("value").toLowerCase(Locale.ROOT));
    }

    private static String scheme(XmlElement descriptor) {
        return descriptor.attribute("schemeIdUri").toLowerCase(Locale.ROOT);
    }
}
