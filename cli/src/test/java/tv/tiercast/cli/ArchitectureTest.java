package tv.tiercast.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.GeneratedFile;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.ProtocolMessageEnum;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The rules that Maven's modules cannot express. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("tv.tiercast");

    @Test
    void nodeLogicReachesTheWorldOnlyThroughThePlatform() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "tv.tiercast.core..",
                        "tv.tiercast.storage..",
                        "tv.tiercast.replication..",
                        "tv.tiercast.controller..",
                        "tv.tiercast.forwarder..",
                        "tv.tiercast.relay..",
                        "tv.tiercast.agent..")
                .and()
                .resideOutsideOfPackages(
                        "tv.tiercast.agent.web..", "tv.tiercast.forwarder.linux..", "tv.tiercast.relay.linux..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\.lang\\.Thread|java\\.nio\\.file\\.Files|java\\.util\\.concurrent\\.Executors"
                        + "|java\\.util\\.concurrent\\.ThreadLocalRandom|java\\.nio\\.channels\\..*|io\\.netty\\..*"
                        + "|tv\\.tiercast\\.runtime\\.real\\..*")
                .check(PRODUCT);
    }

    @Test
    void noTwoHandWrittenClassesShareAName() {
        assertThat(PRODUCT.stream()
                        .filter(type -> type.isTopLevelClass() && !isGenerated(type))
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    private static boolean isGenerated(JavaClass type) {
        return type.isAssignableTo(MessageOrBuilder.class)
                || type.isAssignableTo(ProtocolMessageEnum.class)
                || type.isAssignableTo(GeneratedFile.class);
    }

    @Test
    void onlyReplicationKnowsMicroRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage("tv.tiercast.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(PRODUCT);
    }

    @Test
    void replicationsPackagesFormNoCycle() {
        slices().matching("tv.tiercast.(**)")
                .should()
                .beFreeOfCycles()
                .check(PRODUCT.that(resideInAPackage("tv.tiercast.replication..")));
    }

    @Test
    void onlyTheLabsCommandsUseTheLab() {
        noClasses()
                .that()
                .resideOutsideOfPackages("tv.tiercast.lab..", "tv.tiercast.cli.lab..", "tv.tiercast.simulator..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("tv.tiercast.lab..", "tv.tiercast.simulator..")
                .check(PRODUCT);
    }
}
