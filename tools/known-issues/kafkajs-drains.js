// The clients and faults of kafkajs-drains. Arguments: CLUSTER_DIRECTORY [--one-partition].
const {Kafka, logLevel} = require('kafkajs');
const {readFileSync} = require('node:fs');
const {setTimeout} = require('node:timers/promises');
const execFile = require('node:util').promisify(require('node:child_process').execFile);

const PARTITION_COUNT = 6;
const MESSAGES_PER_SEND = 20;
const clusterDirectory = process.argv[2];
const usesOnePartition = process.argv[3] === '--one-partition';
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
    await producer.send({topic: 'input', messages});
    acknowledgedValues.push(...messages.map(message => message.value));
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

async function drainLogNodes() {
  for (const nodeId of ['log-0', 'log-1', 'log-2']) {
    for (const command of ['drain', 'undrain']) {
      await execFile('bin/gangway', ['node', command, `--dir=${clusterDirectory}`, nodeId]);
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
  const [acknowledgedValues] = await Promise.all([produceRecords(), drainLogNodes()]);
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
