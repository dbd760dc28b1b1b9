// The clients and faults of kafkajs-failovers. Arguments: CLUSTER_DIRECTORY [--kill] [--one-partition].
const {Kafka, logLevel} = require('kafkajs');
const {readFileSync} = require('node:fs');
const {setTimeout} = require('node:timers/promises');
const execFile = require('node:util').promisify(require('node:child_process').execFile);

const PARTITION_COUNT = 6;
const MESSAGES_PER_SEND = 20;
const clusterDirectory = process.argv[2];
const usesOnePartition = process.argv.includes('--one-partition');
const brokers = readFileSync(`${clusterDirectory}/bootstrap-servers`, 'utf8').trim().split(',');
const kafka = new Kafka({brokers, logLevel: logLevel.NOTHING});
let isProducing = true;

/** Returns the acknowledged values. */
async function produceRecords() {
  const producer = kafka.producer({idempotent: true, maxInFlightRequests: 1});
  await producer.connect();
  const acknowledgedValues = [];
  for (let sendIndex = 0; isProducing; sendIndex++) {
    const messages = Array.from({length: MESSAGES_PER_SEND}, (_, index) => ({
      value: `${sendIndex}-${index}`,
      partition: (usesOnePartition ? sendIndex : index) % PARTITION_COUNT,
    }));
    try {
      await producer.send({topic: 'input', messages});
      acknowledgedValues.push(...messages.map(message => message.value));
    } catch (error) {
      console.error(`sendIndex=${sendIndex} failed: ${error}`);
    }
    await setTimeout(10);
  }
  return acknowledgedValues;
}

async function startConsumer(records) {
  const consumer = kafka.consumer({groupId: 'kafkajs'});
  await consumer.connect();
  await consumer.subscribe({topic: 'input', fromBeginning: true});
  await consumer.run({
    eachMessage: async ({partition, message}) => records.push({position: `${partition}:${message.offset}`, value: String(message.value)}),
  });
}

function runCommand(...commandArguments) {
  return execFile('bin/gangway', [...commandArguments, `--dir=${clusterDirectory}`]);
}

async function injectFaults() {
  const {nodes} = JSON.parse((await runCommand('cluster', 'status', '--json')).stdout);
  for (const nodeId of ['log-0', 'log-1', 'log-2']) {
    if (process.argv.includes('--kill')) {
      process.kill(nodes.find(node => node.id === nodeId).pid, 'SIGKILL');
      await setTimeout(3000);
      await runCommand('cluster', 'start-node', nodeId);
    } else {
      await runCommand('node', 'drain', nodeId);
      await runCommand('node', 'undrain', nodeId);
    }
    await setTimeout(8000);
  }
  isProducing = false;
}

async function fetchStoredCount() {
  const admin = kafka.admin();
  await admin.connect();
  return (await admin.fetchTopicOffsets('input')).reduce((sum, {low, high}) => sum + (high - low), 0);
}

async function runScenario() {
  const records = [];
  const countPositions = () => new Set(records.map(record => record.position)).size;
  await Promise.all([startConsumer(records), startConsumer(records)]);
  const [acknowledgedValues] = await Promise.all([produceRecords(), injectFaults()]);
  const storedCount = await fetchStoredCount();
  while (countPositions() < storedCount) {
    await setTimeout(100);
  }
  const storedValues = new Set(records.map(record => record.value));
  const lostCount = acknowledgedValues.filter(value => !storedValues.has(value)).length;
  console.log(`acknowledged_count=${acknowledgedValues.length} lost_count=${lostCount} repeated_count=${records.length - storedCount}`);
  process.exit(0);
}

runScenario();
