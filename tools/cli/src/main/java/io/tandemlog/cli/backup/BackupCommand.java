package io.tandemlog.cli.backup;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupRestore;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.backup.BackupVerifier;
import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code backup} commands. */
@Command(
    name = "backup",
    description = "Back up a running cluster to a directory or to S3, and restore it.",
    subcommands = {
      BackupCommand.CreateCommand.class,
      BackupCommand.VerifyCommand.class,
      BackupCommand.RestoreCommand.class,
      BackupCommand.ListCommand.class,
      BackupCommand.PruneCommand.class
    })
public final class BackupCommand {
  private BackupCommand() {}

  /** Selects one of a target's backups. */
  static final class BackupOption {
    @Option(
        names = "--backup",
        paramLabel = "NUMBER",
        description = "One of the backups that \"backup list\" prints. Default: the latest.")
    private @Nullable Integer number;

    int resolveNumber(BackupTarget target) {
      return number != null ? number : target.findLatestBackup();
    }

    /** Returns whether the default has skipped an incomplete backup, and prints a notice if so. */
    boolean reportSkippedBackup(Console console, BackupTarget target, int resolvedNumber) {
      int startedNumber = number == null ? target.findLastStartedBackup() : resolvedNumber;
      boolean hasSkipped = startedNumber > resolvedNumber;
      if (hasSkipped) {
        console.printNotice(
            "backup %d is incomplete, so this is about backup %d; unless \"tandem backup create\" is still running, repeat it to resume"
                .formatted(startedNumber, resolvedNumber));
      }
      return hasSkipped;
    }
  }

  @Command(
      name = "create",
      description =
          "Add a backup at one timestamp. It copies only the records that the target lacks.")
  static final class CreateCommand extends TargetCommand {
    @Mixin private final TransferOptions transferOptions = new TransferOptions();

    CreateCommand(Console console) {
      super(console);
    }

    @Override
    int runOnTarget(BackupTarget target) {
      BackupCreation.Result result =
          runTransfer(target, transferOptions, BackupCreation::createBackup);
      printResult(
          describeAsJson(result.manifest()).put("added_bytes", result.addedBytes()),
          "Created "
              + describeAsText(result.manifest())
              + "; added "
              + ByteSizes.formatSize(result.addedBytes()));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "verify",
      description =
          "Read a whole backup, without a cluster. Exit with 1 if it is damaged or incomplete.")
  static final class VerifyCommand extends TargetCommand {
    private static final int THREAD_COUNT = 8;

    @Mixin private final BackupOption backup = new BackupOption();

    VerifyCommand(Console console) {
      super(console);
    }

    @Override
    int runOnTarget(BackupTarget target) {
      BackupManifest manifest = target.readManifest(backup.resolveNumber(target));
      boolean hasSkipped = backup.reportSkippedBackup(console, target, manifest.getNumber());
      List<String> problems;
      try (BackupProgress progress = new BackupProgress(console);
          ExecutorService workers = Executors.newFixedThreadPool(THREAD_COUNT)) {
        problems = BackupVerifier.findProblems(target, manifest, workers, progress);
      }
      problems.forEach(console::printNotice);
      printResult(
          describeAsJson(manifest).put("intact", problems.isEmpty()),
          (problems.isEmpty() ? "Verified " : "Found damage in ") + describeAsText(manifest));
      return problems.isEmpty() && !hasSkipped ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  @Command(
      name = "restore",
      description =
          "Fill an empty cluster of any size, which serves nothing until that is complete.")
  static final class RestoreCommand extends TargetCommand {
    @Mixin private final BackupOption backup = new BackupOption();
    @Mixin private final TransferOptions transferOptions = new TransferOptions();

    RestoreCommand(Console console) {
      super(console);
    }

    @Override
    int runOnTarget(BackupTarget target) {
      int number = backup.resolveNumber(target);
      backup.reportSkippedBackup(console, target, number);
      BackupManifest manifest =
          runTransfer(
              target, transferOptions, context -> BackupRestore.restoreBackup(context, number));
      printResult(describeAsJson(manifest), "Restored " + describeAsText(manifest));
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "Print the complete backups, oldest first.")
  static final class ListCommand extends TargetCommand {
    ListCommand(Console console) {
      super(console);
    }

    @Override
    int runOnTarget(BackupTarget target) {
      for (int number : target.listBackups()) {
        BackupManifest manifest = target.readManifest(number);
        printResult(describeAsJson(manifest), describeAsText(manifest));
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "prune", description = "Delete old backups, and the objects that only they need.")
  static final class PruneCommand extends TargetCommand {
    @Option(
        names = "--keep",
        paramLabel = "COUNT",
        required = true,
        description = "How many of the latest intact backups to keep.")
    private int keptCount;

    PruneCommand(Console console) {
      super(console);
    }

    @Override
    int runOnTarget(BackupTarget target) {
      if (keptCount < 1) {
        throw new BadInputException("--keep is " + keptCount + ", expected at least 1");
      }
      long deletedBytes = target.pruneBackups(keptCount);
      printResult(
          JsonMapper.shared().createObjectNode().put("deleted_bytes", deletedBytes),
          "Deleted " + ByteSizes.formatSize(deletedBytes));
      return ExitCode.OK;
    }
  }
}
