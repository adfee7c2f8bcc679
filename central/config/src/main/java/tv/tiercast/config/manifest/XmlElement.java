package tv.tiercast.config.manifest;

import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import tv.tiercast.runtime.BadInputException;

/** An element with its line, which a DOM would not keep. Names are without their namespaces, and text is dropped. */
final class XmlElement {
    private static final int MAX_DEPTH = 100;

    private final int line;
    private final Map<String, String> attributes = new HashMap<>();
    private final Map<String, List<XmlElement>> children = new HashMap<>();

    private XmlElement(int line) {
        this.line = line;
    }

    /** The document, whose only child is the root element. */
    static XmlElement parse(Path file, String text) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        Deque<XmlElement> open = new ArrayDeque<>(List.of(new XmlElement(1)));
        try {
            XMLStreamReader xml = factory.createXMLStreamReader(new StringReader(text));
            while (xml.hasNext()) {
                int event = xml.next();
                int line = xml.getLocation().getLineNumber();
                if (event == XMLStreamConstants.DTD || open.size() > MAX_DEPTH) {
                    throw BadInputException.at(
                            file, line, "a manifest may not have a DOCTYPE, nor nest more than " + MAX_DEPTH + " deep");
                } else if (event == XMLStreamConstants.START_ELEMENT) {
                    XmlElement element = new XmlElement(line);
                    for (int i = 0; i < xml.getAttributeCount(); i++) {
                        element.attributes.put(
                                xml.getAttributeLocalName(i),
                                xml.getAttributeValue(i).strip());
                    }
                    open.getFirst()
                            .children
                            .computeIfAbsent(xml.getLocalName(), name -> new ArrayList<>())
                            .add(element);
                    open.push(element);
                } else if (event == XMLStreamConstants.END_ELEMENT) {
                    open.pop();
                }
            }
        } catch (XMLStreamException e) {
            String cause = String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", "");
            throw BadInputException.at(
                    file, e.getLocation() == null ? 1 : e.getLocation().getLineNumber(), "not XML: " + cause);
        }
        return open.getFirst();
    }

    int line() {
        return line;
    }

    /** Empty if it is absent. */
    String attribute(String name) {
        return attributes.getOrDefault(name, "");
    }

    List<XmlElement> children(String name) {
        return children.getOrDefault(name, List.of());
    }
}
