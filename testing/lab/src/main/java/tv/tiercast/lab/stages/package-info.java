/** Times the stages of link cuts: a {@link StageLog} in each process notes them, and {@link StageTimes} reads the logs. */
package tv.tiercast.lab.stages;
