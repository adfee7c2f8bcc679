/** What nodes and viewers say to each other. The messages are generated from src/main/protobuf. */
package tv.tiercast.protocol;
